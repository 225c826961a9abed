# A replay that met a damaged page dropped the rest of the log

**Found by** reading, and then shown on real nodes by a model tester of storage.

**Symptom.** A cluster of 0.2.0 reset its time, made five payments, stopped cleanly and upgraded. Two of four nodes had one damaged page each. Both discarded their
synced logs and got a data loss mark, so the ledger stopped. On a quorum, saved batches would have been lost.

**Cause.** 0.2.0 logs blocks after a reset before a checkpoint holds the restored duplicate table. Their replay needs the whole window, but a page could be repaired only after the replay.
No scenario reached that code, because later releases write no such log.

**Fix.** The replay is suspended, with its remaining records. The node connects, repairs, fills its gap and serves its peers, and then goes on. It logs nothing, writes no checkpoint
and answers no nonce meanwhile, so a crash only repeats this. The rebuild of a damaged table waits in the same way. Refusing the start would have kept the data too,
but nodes with different damaged pages could not have repaired each other.

The first version still sent pings, and the simulator's checker objected: they claimed less than the node had voted for. A suspended node now states no progress at all.

**Nearby.** A model tester saw by reading that a checkpoint whose commit closes the epoch replays its other records in the next one, where a block is fatal. It takes a liar's snapshot or a
log of 0.2.0, and nobody has produced it with the real programs. The replay now skips blocks and certificates of closed epochs; the test edits a log into that order.

**Tests.** `a_replay_that_needs_a_damaged_entry_waits_for_its_repair_and_keeps_the_log`, in which the simulator ignores checkpoints to write such a log, and
`a_replay_skips_the_blocks_and_certificates_of_a_closed_epoch`. Both failed with the old behaviour put back.

A model tester then showed that a suspended node reached no peer if all had replaced their transport keys since its checkpoint, and so did
`suspended_replay_reaches_peers_whose_new_transport_keys_only_its_log_holds`. The node now finds those keys by executing the log's motions without its batches.

That covered only blocks and pages, as a model reviewer noted. A node that had learnt of the rotations by a snapshot or a download still reached no peer. It now reads those records too.
`suspended_replay_finds_transport_keys_in_snapshots` and `suspended_replay_finds_transport_keys_in_downloaded_entries` failed without that: the node was still recovering after 120 s.
