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

    meridel-lab bench --voters 7 --rate 15000 --duration-s 40 --fault 28:restart_empty_disk:3
    meridel-lab bench --voters 31 --rate 4000 --duration-s 30 --fault 22:restart_empty_disk:3

The first run used a test whose transfers had no UETR. In the first two runs the leader served entries like any other peer; it is
now asked last.

## Ten million batches

`benchmarks/rejoin window`, at 2,000 batches/s, with the rejoining node on 2 cores and all nodes on one disk. Other builds and
clusters shared the machine, at a load average of 5 to 105, and they moved p99 more than the sync did. Every run passed the history check.

| Entries travel | Voters | Batches | Votes after, s | Others' p99 before, during; ms |
|---|---|---|---|---|
| decoded | 7 | 10 million | 65.3 | 4.1, **12.4** |
| encoded | 7 | 10 million | 51.1 | 12.3, 15.6 |
| decoded | 7 | 2 million, alternating | 13.7; 13.1 | 7.5, **61.8**; 15.6, 8.6 |
| encoded | 7 | with the row above | 20.8 (load 105); 9.4 | 21.4, **101.9**; 4.0, 6.5 |
| decoded | 31 | 2 million | 27.0; 26.0; 29.7; 22.7 | 325, 371; 48, 69; 38, **78**; 86, 108 |
| encoded | 31 | 2 million | 11.6; 27.8 (load 36) | 15.8, **36.4**; 202, 167 |

In the run of 11.6 s, each of the first six seconds of the sync had a p99 of 15 to 20 ms, as before it. The rise came later and
outlasted the sync, so other load is the likely cause; that was not confirmed. In five runs of 2 million that took over 20 s, the load ended
before the node voted. The largest peak memory of the rejoining node was 451 MB, in the run at load 105; most had 140 to 220 MB.

- **Decoded entries.** A server decoded each entry, which hashes its batch, and encoded it again. The receiver decoded up to 16 responses
  at once, encoded each entry three times, and cloned it. On a busy machine that was 11 us an entry, or 113 s for 10 million, with 20% of the thread in
  `memmove` and the allocator. Now bytes go from the server's file to the receiver's log, and are decoded once, 32 at a time.
  The leaf is still hashed twice, so that a replay of the log and a download share one path.
- **A wrong guess in the benchmark.** It first pinned the node to the last two CPUs. One of them takes the disk's interrupts for all 31
  nodes, which was 25% of the thread's samples. The first three 31-voter runs and the first 7-voter run have that cost.
- **A node in state sync as leader.** It answers pings but cannot follow a view, so its turn cost a full timeout: the 61.8 ms above is
  one stall of 198 ms. Voters can tell from its recovery requests. Suspecting it for 300 ms after one that is more than `snapshot_distance` behind
  cut the others' p99 during a sync from 151 to 5.9 ms, on 4 voters with terms of 1 s. A simulator scenario covers it.
- With 4 voters only two peers serve, at 40 MB/s each, so 2 million batches take 15 s.

## Ten thousand epochs

`benchmarks/rejoin epochs`: a node process on 2 cores, from its start to the snapshot, with 151 voters and BLS. Load average 7 to 20.

| | Time, s | CPU, s |
|---|---|---|
| Deltas applied between rounds of parallel verification | 4.97, 4.84, 4.95 | 7.7 to 8.1 |
| Each thread applies the deltas of its own batch, under a lock | 4.86, 3.65, 3.55, 3.29, 2.80 | 5.0 to 7.0 |

The rows did not alternate, and the CPU times show how much the machine varied. `epoch_chain verify` on 3,000 links did alternate: 1.28, 2.08 and 1.17 s
before, and 1.16, 0.90 and 0.77 s after. What remains is field arithmetic, mostly one Miller loop a link. Grouping the pairings by key would gain nothing,
since every link adds a key.

## A quorum that needs lagging voters

Two heals in the [independent check](independent-check.md) took 3.4 and 4.3 s, before entries came from several peers at once. The drill
`lagging-quorum --sites 5 --duration-s 4` repeats that case on one machine, with f - 1 lying servers: the voters return 25,000 entries and two epochs
behind. A new batch had its receipt after 0.54, 0.63 and 0.78 s on 31 voters, and after 1.34, 0.83 and 0.83 s on 13. So nothing was changed.
The 2 s mute stays: peers are asked in turn, so one liar gets few of the requests.

## Bugs found

- The simulator, in 2 of 30,000 schedules: a page or a snapshot moved the first missing position to entries that were already
  buffered. Only a response emptied the buffer, and nothing was left to request, so the node never caught up.
- Random schedules rarely moved history out of the window before a disk loss: 1 restart with a gap in 3,000 schedules. The disk
  fault now skips 8 days and crashes the node during its sync, which gave 123 such restarts, 1,855 filled gaps and 17,428 snapshots in 30,000.

## Not done

- Verified links are in memory until their snapshot arrives, so a restart before that verifies them again.
- A node that falls behind without a restart replays, with one certificate check per epoch. A snapshot needs the whole duplicate window anyway, so it
  would gain much only after a week or hundreds of epochs, and it would replace a signer that has signed. A restart takes the snapshot.
