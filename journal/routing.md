# Vote routing, pacing and the path of a block

Problem: p99 from submission to verified receipt at 2,000 batches/s, across five sites (target 90 ms) and on one machine (half
the best peer's). Figures are p50 / p99 in ms, one run each unless a range is given.

## Roofline

| | Five sites, 30 ms round trip | One machine (Zen 5) |
|---|---|---|
| Message delays | 4 one-way = 60 ms with votes to all; 6 = 90 ms with a collector | 4 x 0.04 ms |
| Syncs on the path | 1 (2 to 7 ms on those machines) | 1: 1.2 ms with 31 writers, 2 ms at our rate |
| Signature work on the path | 3 signatures, 3 certificates, the block's batches | the same: 0.5 ms with tables, 1.9 ms without |
| System calls per block and node | votes to all: 40 sends and 40 receives; collector: 90 and 60 at the leader | about 20 us each, mostly the wake-up |
| Bytes | 0.45 kB a batch, sent 30 times, written twice by each node | all 31 nodes share one disk |

On one machine the floor is near 3 ms plus the wait for the next block, and every extra block per second takes processor and
disk time from all the others. Across sites the floor is 60 ms plus that wait and one sync.

## Five sites

31 virtual machines of 2 cores, with each bank's client on its node's machine. Traffic passes through software tunnels, which took
0.55 to 0.65 cores of each machine at a higher priority than the node's 0.23. Runs of 15 to 20 s.

| Commit | Routing | Block interval, window | Result |
|---|---|---|---|
| 37e8e84 | collector | 4 ms, 12 | 147 / 206 |
| 37e8e84 | all | 4 ms, 16 | 104 / 179 |
| 37e8e84 | all | 7.5 ms, 12 | 85 / 172 |
| 37e8e84 | all | 12 ms, 12 | 86 / 171 |
| before 260f951 | all; commit votes to debtors only | 7.5 ms, 12 | 81 / 112 |
| | | 11 ms, 12 | 78 / 100 |
| | | 16 ms, 12 | 82 / 99 |
| 260f951 | the same | none, fixed window 1 | 89 / 113 |
| 260f951 | the same | none, fixed window 4 | 79 / 106 |
| 260f951 | the same | 10 ms, 12 (chosen) | 78 to 79 / 99 to 106, three runs of 30 s |

- I expected more blocks to be faster. They were slower: a packet costs more in the tunnel than in the node.
- The step from 172 to 112 holds two changes that I did not separate: commit votes to the leader and debtors only (a third fewer
  messages), and no transparent huge pages. At 37e8e84 the first second alone had a p99 of 274 to 334, and later seconds about 122.
- A paced window beats a fixed one, whose blocks bunch up behind each round trip.
- At 37e8e84 a follower waited 18.5 ms from a block to its prepare certificate and 25 ms more for the commit: each hop costs 3.5 ms
  beyond its 15, and the sync 2 to 7. With 5 ms of mean wait for a block, that is the 78 ms.

Considered and not built:

- **Syncing the prepare vote during its round trip, instead of the certificate afterwards.** It would hide the sync, but after a power
  loss of all nodes a view change would have to pick a block from votes alone, which needs n >= 5f - 1. We have 31 and 7.
- **Payload from its origin.** It saves no delay, because ordering still passes through the leader, and it turns 2,000 forwards a second
  into 60,000 packets. Relays take the payload off the leader's link instead.
- **The smallest safe quorum, 20 of 31.** With five sites of 6 or 7, a quorum of 20 needs three other sites and so does one of 24, so the
  delay is the same. It would save 4 of 24 signature checks. Not measured.

## One machine

| Change | Before | After |
|---|---|---|
| Small blocks share a write with the parent's certificate, and commit certificates go at once only to origins | 90 messages a block at the leader; 9.9 / 33 | 75; 9.1 / 16.5. Others' builds disturbed the first run; on a quiet Zen 3 the gain was within the noise |
| Relays for blocks of 64 KiB or more, and window 3 under backlog, at 10,000 batches/s (Zen 3) | 89 / 157 | 57 / 102 |
| Collector, paced at 5 ms | 9.1 / 16.5 | 9.1 / 16.9 |
| Votes to all, unpaced | 9.1 / 16.5 | 8.3 / 18.9 |
| Votes to all, paced at 5 ms | 9.1 / 16.5 | 7.8 / 13.1 |

Unpaced, the leader ran at 100% of a core with 470 blocks a second, 27% of it in waking its peers, and the disk served 14,000 syncs a
second. Neither change helps alone: votes to all cost too much per block, and pacing a collector keeps its two extra hops. Intervals of
3 to 4.5 ms and a window of 2 could not be told apart in the noise. The interval is 0.15 ms per voter, since that is how the cost of a block
grows. When processor time is scarce, votes to all lose (26 to 29 / 48 to 63 against 25 / 38 to 46, unpaced); separate machines do not share it.

At 20,000 batches/s and above the profile is flat: no symbol of the leader has over 10%, and signatures 20% together. The leader saturates near
30,000 even on a RAM disk (27 us a batch). On the real disk the 31 nodes' logs and histories, 0.85 GB/s together, stretch syncs to over 100 ms first.

## Overload

Offered more than it could order, the first version changed leaders 20 times in 15 s and its throughput halved.

| Change | Effect, on a starved machine at 30,000 batches/s |
|---|---|
| Forward through a window that grows with commits | a new leader no longer receives every node's whole backlog; not measured alone |
| Do not reset the timeout backoff on a view's first, empty block | not measured alone |
| Give a client's second copy 16 timeouts while blocks are full; count a sync in progress | 17 view changes before and after: my guess at the cause was wrong, or not the only one |
| Add 250 ms per megabyte in flight to the timeout, and remember the peak for 2 s | 20 view changes to 1, and 87,000 transfers/s to 139,000 |

Logging the cause of each complaint showed it: each view started with a timeout of 200 ms, and its first full block needed more.

## Flag forgers

Three or seven forgers raised p99 from 25 to about 500 ms. A forged proof in a forward muted all forwards of that peer, so the batches of the
forgers' own banks waited for the client's second attempt. Muting only proofs and motions gave 31 to 72 in one run on a busy machine.
