# Lanes: payload leaves the leader

Up to 13395f3 the leader carried all payload, with a mempool, a link estimator and flow control around it. That commit is the last
with that path. Each voter now streams its own lanes, and a proposal names ranges of them ([protocol](../docs/protocol.md#lanes)).
Current figures are in [docs/performance.md](../docs/performance.md). Figures here are p50 / p99 in ms. Simulated ones are single runs of
3 to 6 s with 31 voters on five sites, and several rows changed more than one thing. The rules that the prototype had already shown
(acknowledgments, credit, send windows, handoffs) were built together, so none has a gain of its own here.

| The replica without its tests | d4baccf | 960d4ee |
|---|---|---|
| Files; those with `impl Replica` | 54; 31 | 69; 30 |
| Lines | 10,529 | 13,634 |
| Constants, of tuning or of limits | 184 | 235 |

It grew, because the relay tree and a second set of budgets stay for clusters [without lanes](without-lanes.md).

## Where the design differs from its plan

| Plan | Built | Reason |
|---|---|---|
| Cuts advance through the bytes of a large batch | Cuts name whole batches, and large ones are metered by time | A voter then holds no parts of a batch across blocks |
| A prefix hash in each range | A salted 32-bit checksum | Ranges go to every voter with each block. The payload hash still decides. |
| A receiver states its room | It drops what exceeds a fixed limit | A correct owner never reaches that |
| A lane of junk loses credit | The sender of a handoff loses its allowance | Otherwise a member gets correct lanes penalized |
| The leader keeps the credit | Every voter runs the controller | A new leader starts with a current value |

## What each later rule gained

| Rule | Case | Before | After |
|---|---|---|---|
| A restarted lane is kept for a second | `lane-restarts`, simulated | 87% commit, p99 1,760 | 100%, 176 |
| A sender earns what it may have open at a carrier | `handoff-flood`; `small-handoff-flood`, simulated | p99 3,526; 818 | 805; 360 |
| A status ends its packet, so that its delay includes the packet | 30,000 batches/s on 100 Mbit/s, simulated | 552 / 1,521; 363 placed again | 386 / 1,071; 76 |
| Voters forward a watched batch only after the leader could have ordered it | 19 voters, 4 kB batches, overload on 10 Mbit/s, simulated | 209 receipts, 19 view changes | 808 and 2 |
| A send window grows only by acknowledged bytes; all handoffs of an origin share one window | 13 voters, overload on 10 Mbit/s, simulated | p99 10,422, 4 view changes | 1,310, none |
| Blocks get rarer while most lanes have a queue, and the window's target follows their interval | Peak on 10 Mbit/s, simulated | about 950 batches/s | about 1,100 |
| A lost link of a chain is placed again without waiting for its predecessor | 2,000 chained batches, 3 of 16 carriers drop handoffs, simulated | 2,706 ms | 989; 668 unchained |
| A commit vote waits for a prepare vote that is near | Peak on 31 machines, one run each | 77 / 109, 54% of the processors | 79 / 99, 45% |

The last rule costs 7 / 11 ms on simulated 100 Mbit/s links, where packets are cheap.

## What failed

| Design | Result |
|---|---|
| A carrier drops what exceeds three current shares, and charges junk against a burst | Shares shrink while handoffs are under way, so correct ones were dropped and sent again as junk: 3,765 late placements at 30,000 batches/s |
| A placement's timeout is three times the smoothed latency | Late commits raised the timeout that had delayed them. The last batches waited 10 s. |
| A queue sample holds its peak, and a window grows only in steps with a new acknowledgment | 10,000 batches/s instead of 16,500 on 100 Mbit/s |
| Four growth steps for each acknowledged window | 13,500 batches/s |
| Longer block intervals with a fixed target for the send window | Each packet was a burst that looked like a queue: 600 to 800 batches/s on 10 Mbit/s |
| A handicap of 20 KiB for near carriers, also one that falls with the own queue | With 92% of the load from one bank on 100 Mbit/s, p99 was 130 to 139, against 110 with 10 KiB. 15 KiB is the compromise with peak load, where a handoff only adds a hop. |
| Catch-up may always send 1.25 times what commits | The overload failures of 2,850 schedules went from 11 to 9, and any member could take that bandwidth |
| A block every 20.5 ms | 103 / 124 at peak on 31 machines, with 32% of the processors |

## Unsolved

- Under overload a member without a vote cannot keep up: its source's link is full, and it gets one connection's share. A feed window of 128 blocks did not help.
  A node that is a second behind now answers `unavailable`, so that its clients use another. That took the `Throughput` failures of 2,000 schedules from 10 to 0,
  by an earlier answer and not by more receipts.
- With 31 nodes on one machine, lanes are slower than relays: 49 / 97 against 18 / 30 at 15,000 batches/s, with 21 cores against 15. Every pair of nodes
  exchanges packets for each block. Overlapping blocks gave 45 / 80. All nodes must agree on the routing, so a measured distance cannot select it.
- At 20,000 batches/s the slowest 2-core machines saturate. Their banks wait seconds, while the median is 155 ms.
- A client that submits the same batches through two nodes lowers the allowance of the slower one at its carriers.
