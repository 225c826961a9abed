# State sync

## Problem

A node with an empty disk executed the whole history before it voted, one page from one peer at a time. On 2-core VMs at peak
load that was about 10,000 entries/s: 78 s for 0.74 million entries, 163 s for 1.6 million. The target is 10 million batches
in the duplicate window within 2 minutes, or 85,000 entries/s, however long the history before the window is.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| The duplicate table | Derive it from the window's entries, which the history root covers. | Sending the table (47 bytes a batch instead of 570). No certificate covers it, and a Merkle root over it would cost every block. |
| The start of the window | Proofs of the newest entry and of the two entries around the start. | A proof of one old entry. It stops a shorter window, but a liar could still force the download of everything. |
| Many epochs | Verify the links alone, then jump. | Replay with batched certificates. Each epoch copies and hashes all members and all keys ever used, so replay is quadratic in key changes. |
| A history that starts late | A temporary suffix, which the prefix absorbs. | Two permanent parts: the archive would need both, and sealed segments would differ between nodes. Sparse files: no certificate covers a byte offset. |
| Crash safety | Log the links, the snapshot and the window, so the window is written twice. | Checkpoints only. Records that follow an unfinished checkpoint would replay on the older state. |
| Gaps | One per run, so that suffix files that a manifest names are never overwritten. | Numbered suffixes. Instead, a snapshot is refused if f + 1 peers claim much more, so a liar cannot spend the gap on an old one. |

No certificate covers the first state of an epoch, so a node that jumps into an epoch does not know the hash of its genesis block.
It needs none: a snapshot always has a commit certificate of its epoch, and no block attaches below that.

## Measurements

On one shared 32-core machine with a load average of 25 to 60, all nodes on one disk. Batches have 10 transfers.

| Run | Result |
|---|---|
| 4 idle nodes, 2.5 million batches in the window and 0.3 million before it | Voting after 26.5 s (94,000 entries/s). Killed, restarted and complete after 33.3 s. |
| 7 nodes at 15,000 batches/s, 425,000 entries | The window in 2.1 s (200,000 entries/s), recovered after 2.4 s. The p99 of all banks, the restarted one included, was 113 to 358 ms during the sync, and 13 to 72 ms before it. |
| 31 nodes at 4,000 batches/s, 89,000 entries | Recovered after 0.75 s. The p99 was 24 ms during the sync and 18 to 26 ms in calm seconds. The 6 s before the fault had up to 428 ms, of unknown cause. |

    MERIDEL_OLD_BATCHES=300000 MERIDEL_WINDOW_BATCHES=2500000 \
        cargo test --release -p meridel-devnet --test processes -- votes_from --nocapture
    meridel-lab bench --voters 7 --rate 15000 --duration-s 40 --fault 28:restart_empty_disk:3
    meridel-lab bench --voters 31 --rate 4000 --duration-s 30 --fault 22:restart_empty_disk:3

Ten million batches would take 106 s at the first rate. That is an extrapolation. In the first two runs the leader served entries like any
other peer; it is now asked last.

## Bugs found

- The simulator, in 2 of 30,000 schedules: a page or a snapshot moved the first missing position to entries that were already
  buffered. Only a response emptied the buffer, and nothing was left to request, so the node never caught up.
- Random schedules rarely moved history out of the window before a disk loss: 1 restart with a gap in 3,000 schedules. The disk
  fault now skips 8 days and crashes the node during its sync, which gave 123 such restarts, 1,855 filled gaps and 17,428 snapshots in 30,000.

## Not done

- A damaged sealed segment is not repaired in place. The node votes again after a state sync, and then fetches everything.
- Verified links are in memory until their snapshot arrives, so a restart before that verifies them again.
- A node that falls behind without a restart replays, with one certificate check per epoch.
