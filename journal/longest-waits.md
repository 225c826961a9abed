# The longest waits, and why some miss their targets

`benchmarks/tail` measures them with 31 voters on real processes, and `crates/sim/run tail` in the simulator. Waits are in ms, and d is the one-way delay.
The real figures are of three alternating runs on a quiet machine of 32 cores, and include the bank of a failed node. A storm has d = 60, and its figures without a unit are multiples of the fault-free median.

| Case | Target | 0.4.0 | Commit 4535ca9 | Simulated |
|---|---|---|---|---|
| Leader killed | 200 | 157, 147, 146 | 137, 137, 142 | 201 if no connection closes |
| Leader frozen | 250 | 444, 430, 557 | **293, 299, 303** | 202 |
| Storm with proofs: other banks; accused ones | 2; 4 | 2,753-2,867 ms | 1.82, 1.91, **2.16**; 2.76-3.33 | 1.7-1.9; 3.0-3.8 |
| Storm with mixed flags | 2; 4 | 3,539-4,555 ms | 1.70-1.77; 2.92-3.08 | |
| Storm with silent liars | 2; 4 | 4,489-5,145 ms | **2.52-2.64; 4.71-6.35** | 1.87 for the other banks |
| Planned handover, in longest waits of a usual second | 1.4 | 1.46-1.62 | **1.36-1.58**, median 1.47 | 1.32 |
| Epoch change | 1.4 | 1.84-2.13 | **1.36-1.59**, median 1.40 | 1.30 |

The causes below are from one further run of each case, on a busy machine, and from the simulator.

| Miss | Measured cause | Attempts |
|---|---|---|
| Frozen leader | The frozen node's own bank has the highest p99, 262 against 216: its client must first notice the freeze. | [Pings and reports](silent-leaders.md) took the others from about 500 to 202. A timeout at once on the reports saved a delay. |
| Storms, other banks | In two runs that missed, a wave dropped its leader's only block: the next wave met view 1 with 619 and 838 batches in flight, instead of about 400. A lost view costs 3d, for the flag, the complaints and the timeouts, which is 0.65 medians. The simulated waves come just after that block has left. | A [timeout at once on a proof](commit-votes.md#before-a-timeout) lost more blocks than it saved. [Lanes that fit the distance](stalling-owners.md#distant-sites) gained 60 ms. |
| Storm with silent liars, accused banks | Their own node answers their client and commits nothing. | A wider failover window gained 14% in a prototype. [Moving the waiting batches](slow-entry-node.md), with the changes above, took 9.5 to 5.3. |
| Handover, epoch change | No batch is proposed for 3d. The floor is 115, and the simulator has 127 to 131. What real processes add to that was not traced. | [Commit votes that leave at once](commit-votes.md) and [lanes that outlast an epoch](lanes-across-epochs.md) |

An accused bank's simulated 3.8 arises if the voter that feeds it blocks is a leader whose proposals are dropped. It then needs a catch-up before it can place its batches again.

## Strategies

All 43 ran for 4 s on one seed, at commit a7d94f1 and at 0.4.0. Only `committed-batch-lanes` had a p99 over 1.2 times higher: 192 against 153, and on two more seeds 176 and 169 against 160 and 203. 14 miss a p99 of 300:

| Strategy | 0.4.0 | Now | Cause |
|---|---|---|---|
| `small-batch-flood`, `false-cut-ranges`, `oversized-blocks`, `padded-blocks`, `silent-leaders`, `forged-batch-flood` | 1,152-1,345 | 1,012-1,273 | Seven faulty leaders in a row, which takes a coalition that has read the [order](leader-order.md) |
| `abandoned-large-blocks`, `padding-leader` | 509, 522 | 484, 418 | The same |
| `forged-forward-flood` | 891 | 674 | [The victims' first second](stalling-owners.md#a-leader-that-floods-or-omits-an-owner), and their full downlinks |
| `lanes-to-leader`, `withheld-ranges` | 458, 350 | 358, 356 | [Pulls](stalling-owners.md#withheld-ranges-under-running-load), whoever leads |
| `handoff-flood`, `small-handoff-flood` | 2,107, 582 | **1,979** with 95% committed in time, 516 | A correct carrier multiplies each valid handoff by n - 1. No new attempt was made. |
| `small-forward-flood` | 823 | 936 | Not traced |

## The search

1,641 evaluations violated no check: 1,311 with 9 voters, previews and the order of a later rotation, and 330 with 7 voters and forwarded batches of 2,000 transfers.
The first 907 found [a regression](stalling-owners.md#a-leader-that-floods-or-omits-an-owner). After its fix, the worst finding has a p99 of 725 ms in 2 s, and with large batches 1,295 against a fault-free 210.

## At d867301b

The real runs are on a shared machine, with priority on 20 cores.

| Case | Real | Simulated |
|---|---|---|
| Leader killed; frozen | 159; **272, 274, 303, 332** | frozen 202-205 |
| Storm with proofs; with mixed flags: other banks / accused ones | **2.28** / 3.46; 1.83 / 2.99 | |
| Storm with silent liars: other banks; accused ones | **2.20, 2.53, 2.65, 6.29; 5.32-8.12.** Commit 766001fb had 2.51-2.56 and 4.95-7.27. The run with 6.29 was not traced. | 1.7 |
| Handover; epoch change | 1.32-**1.41**; 1.39-**1.48** | **1.45-1.51**, because a usual second now has 86 |

**Frozen leader.** A client pings its node after 62 ms of silence, and calls it silent 125 ms later. With one commit that is 272. Two attempts, in three alternating runs against 274 to 332:

| Attempt | Longest wait |
|---|---|
| 62 ms for the answer to a ping | 231, 246, 257 |
| Both times halved | 231, 240, 266 |

Neither stays below 250, and neither was kept. A silent node loses all its client's batches at once, which either would also do to a node over 62 ms of round trip away. That cost was not measured.

**Handover and epoch change.** In the timelines of 31 real nodes, the median gap between two blocks is 60 ms at a handover and 64 at an epoch change, against 12. The first block then commits in 46 and 48 ms, against 44.
So real processes add nothing to the 3d of the design: about 50 ms on a usual longest wait of 105 to 120.

**Strategies.** 15 of 43 miss a p99 of 300 in 4 s with the worst order of leaders. The target names the median order, so these ran for 10 s with `rotation_offset` 1, 2 and 3:

| Strategy | Worst order, 4 s | Three other orders, 10 s |
|---|---|---|
| `abandoned-large-blocks` | 489 | 158, 250, 337 |
| `false-cut-ranges` | 1,217 | 285, **352**, 395 |
| `forged-batch-flood` | 1,189 | 269, 290, 297 |
| `handover-requests` | 311 | 140, 143, 185 |
| `lanes-to-leader` | 480 | 310, **327**, 383 |
| `oversized-blocks` | 1,178 | 133, 266, 272 |
| `padded-blocks` | 1,165 | 123, 272, 280 |
| `padding-leader` | 421 | 321, **356**, 362 |
| `silent-leaders` | 1,163 | 235, 242, 382 |
| `small-batch-flood` | 1,283 | 273, **404**, 432 |
| `small-forward-flood` | 934 | 138, 187, 187 |
| `small-handoff-flood` | 490 | 382, **385**, 388 |
| `throttled-lanes` | 309 | 100, 127, 263 |

So 36 of 43 meet the target. `forged-forward-flood` (622) and `handoff-flood` (2,831) ran only with the worst order. `small-forward-flood` is one more case of seven silent leaders in a row: its flood adds nothing to their views.

| Attempt against valid handoffs, 4 s | `handoff-flood` | `small-handoff-flood` |
|---|---|---|
| None | 2,831, with 94% committed | 490 |
| The own bank gets 30 turns at its lane for each of another voter's, instead of 3 | 1,068, with 95% | 484 |
| A handoff beyond its sender's allowance lowers that allowance by its size | **276**, with all | 420 |

The first would starve a large correct bank under overload. The second is the way to go on, but came too late to be tested against restarts of carriers, and a flooder that keeps to its grants would escape it. Neither was kept, so the flood is a known issue.

Against 0.4.0, four strategies were about 1.2 times worse or more on seed 0. `ignored-pulls` had 127 against 106. The others ran on three seeds:

| Strategy | 0.4.0 | Now | Ratio of the medians |
|---|---|---|---|
| `lane-restarts` | 111, 144, 102 | 154, 149, 132 | **1.34** |
| `committed-batch-lanes` | 153, 160, 203 | 212, 180, 172 | 1.13 |
| `handoff-flood` | 2,107, 2,915, 2,857 | 2,831, 2,709, 2,872 | 0.99 |

**The search** could only drop, delay or repeat utilization reports and link probes. It now also sends them, and falsifies a probe's times. 730 evaluations with 9 voters and execution jobs started from six such strategies, without floods of work, and violated no check.
None of the six raised p99 by more than 4 ms. The worst finding has a p99 of 540 ms in 2 s, from two faulty leaders. No leader was saturated in those runs, so only a table test shows that f false reports cannot make one resign.
Most probes precede a strategy's start there. A campaign's strategies run from the first probe on.
