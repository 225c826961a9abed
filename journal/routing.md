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

Considered and not built: **syncing the prepare vote during its round trip, instead of the certificate afterwards.** It would hide the
sync, but after a power loss of all nodes a view change would have to pick a block from votes alone, which needs n >= 5f - 1. We have 31 and 7.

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

## Two prototypes

Both branch from 57dea32, were measured against it, and are reverted by their next commit. Runs alternate, each on a new genesis with
`meridel-lab bench --rate RATE` and its skewed load. No run in the tables had a violation or an unanswered batch.

- **One machine** is 32 cores without IFMA (Zen 3). Runs at peak are five of 15 s, the others three of 6 s.
- **Five sites** are as above, with `bench --cluster` and `merge`. Runs are three of 15 s at peak, 10 s at 10,000 batches/s and 8 s at 20,000.
  The start of a cluster decides who leads, and the machines differ in speed, which adds to the spread.
- CPU is in cores, for all nodes and for the leader, without the tunnels. MB/s is what a node sends to its peers.

### The smallest safe quorum

8fc1e9d makes the quorum ceil((n + f + 1) / 2): 20 of 31 instead of 24. At peak:

| Cluster | Quorum | p50 | p99 | CPU; leader | Leader's MB/s |
|---|---|---|---|---|---|
| One machine | 24 | 7.1-7.6 | 11.1-14.4, median 12.0 | 12.5-13.4; 0.63-0.68 | 39 |
| | 20 | 6.7-7.2 | 9.9-12.2, median 10.7 | 11.9-12.9; 0.62-0.67 | 38 |
| Five sites | 24 | 75.0-75.8 | 96-103 | 7.4-7.5; 0.27-0.28 | 38-39 |
| | 20 | 73.9-76.4 | 97-103 | 6.9-7.4; 0.28-0.31 | 37-38 |

**n - f costs about 0.2 ms of p50 and 1.3 ms of p99 on one machine,** where the ranges overlap, and nothing measurable across sites. It stays,
because it excludes a fork with 16 liars instead of 8. These sites are equidistant, and both quorums need three other sites. Where
the 24th voter is farther away than the 20th, n - f costs that difference in each of the two voting phases.

### Payload from its origin

In c0ef1eb the node that admits a batch sends it to every voter, who verifies it on arrival. Proposals name 32-byte digests, and carry only the batches
of the leader's own clients. A voter that lacks a batch for 10 ms fetches it from the leader. A node sends its batches in the same write as its
prepare vote, or alone once `origin_interval_us` has passed since its last such send. The table uses 12 ms, at which votes carry most of them, but
0 at peak on one machine.

| Cluster | Batches/s | Payload from | p50 | p99 | CPU; leader | MB/s: leader; busiest node |
|---|---|---|---|---|---|---|
| One machine | 2,000 | leader | 7.2-8.1 | 12.4-16.8 | 12.8-14.0; 0.66-0.71 | 39 |
| | | origin | 6.8-8.3 | 10.0-17.8 | 14.9-16.6; 0.63-0.68 | 10-12 |
| | 10,000 | leader | 13-16 | 25-31 | 19.6-19.9; 0.97-0.99 | 162-165 |
| | | origin | 14-15 | 24-28 | 21.0-21.6; 0.80-0.83 | 20-31; 41-42 |
| | 20,000 | leader | 36-39 | 61-75 | 20.5-21.2; 0.92-0.94 | 62-65 |
| | | origin | 26-31 | 52-61 | 24.7-25.4; 0.85-0.88 | 31-42; 80 |
| | 25,000 | leader | 60-83 | 167-301 | 20.9-21.9; 0.94-0.99 | 75-81 |
| | | origin | **39-44** | **91-122** | 25.8-26.4; 0.89-0.91 | 34-50; 98-99 |
| | 25,000, `--skew 0` | leader | 90-158 | 303-474 | 21.3-21.5; 0.97-0.98 | 69-80 |
| | | origin | **36-41** | **80-90** | 25.6-26.4; 0.89-0.91 | 43 |
| Five sites | 2,000 | leader | **75-76** | **96-103** | 7.4-7.5; 0.27-0.28 | 38-39 |
| | | origin | 79-81 | 103-107 | 7.8-7.9; 0.27-0.31 | 9-16 |
| | 10,000 | leader | 99-152 | 162-779 | 9.1-10.7; 0.38-0.45 | 53-88 |
| | | leader, `relay_count=5` | 104-157 | 163-821 | 8.9-10.3; 0.40-0.44 | 28-31 |
| | | origin | 96-103 | 141-238 | 11.8-12.2; 0.38-0.47 | 18-19; 40 |
| | 20,000 | leader | 342-565 | 1,354-2,451 | 12.2-13.1; 0.48-0.56 | 60-66 |
| | | origin | **137-163** | **761-1,146** | 15.4-16.0; 0.53-0.59 | 37-91; 41-91 |

One figure in the last column means that the leader is the busiest node. Across sites, the view changed during the load in one run through the leader
at each of the two high rates.

**The origin loses at peak and wins from 20,000 batches/s,** ten times peak. At peak it takes 16% more CPU on one machine for the same latency, and
adds 4 ms across sites. At the high rates it kept blocks more frequent (at 25,000, 101 to 112 a second against 58 to 85), presumably because no
block passes through a relay or waits for its batches' signature checks. I did not trace that. The bytes move to the busiest bank, which with skew sends
more than a leader with relays does. The nodes then use 26 of 32 cores, so the target of 50,000 stays out of reach.

- I had dismissed this design because 2,000 forwards a second would become 60,000 packets, and because it saves no message delay. That holds only at peak:
  with shared writes, 25,000 batches/s took under 3,000 broadcasts a second.
- No one interval is best. On one machine at peak, in a series of 10 s runs, p50 / p99 was 7.1-8.0 / 11-14 with 0, 7.8-8.3 / 12-14 with 2 ms, and
  11-12 / 24-28 with 12 ms, where a batch misses a block. At 20,000, 2 ms gave a p99 of 75-125. Across sites at peak, 0, 2, 5 and 12 ms
  all gave a p50 of 79 to 80 against 76, in one run each that lacks the records of four or five banks. At 10,000, 2 ms gave 120 / 199 and 12 ms 97 / 145, in one run each.
- That series on one machine suggested a gain in p99 at peak (11-14 against 15-18). But there the old design's run followed its high rates, and the
  prototype's preceded them. Without that difference the gain was gone.

The prototype leaves out whatever faults need, and some of that costs time:

- An origin that sends a batch only to the leader delays the whole block by 10 ms and a round trip, and the leader then sends 30 copies.
- Received batches have no memory limit, only an age of 5 s, and their senders no rate limit. They outlive a replaced payment key.
- A digest covers neither the expiry nor the signature. A voter that holds another copy of a batch blames the leader.
- A digest proposal is queued before its signature is checked, and a fetch is tried once. Clusters above 64 voters do not use it, and no test covers it.

Payload therefore still goes through the leader, which is better at the load that the ledger is sized for. For a higher rate, the next step is to send
from the origin only under a backlog.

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
