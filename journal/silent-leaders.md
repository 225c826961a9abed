# Detecting a silent leader or carrier

Figures are in ms, simulated with 31 voters on five sites at 2,000 batches/s, for four seeds (`crates/sim/run tail`).

## Problem

A frozen leader cost a longest wait of 446 to 554: 307 until the eighth complaint, 35 for the view change and 63 to the commit. Batches that had been handed to the frozen node waited up to 200 more. The floor is 115 plus the detection.
Shorter view timers do not help, because they must cover a correct leader's largest blocks, and f liars need only one correct voter's complaint.

## Design

A ping separates a dead leader from a slow one within a round trip, and 2f + 1 reports are needed, so that f + 1 correct voters must agree. [consensus.md](../docs/consensus.md#leaving-a-view) has the limits.

| Longest wait | Before | After |
|---|---|---|
| Frozen leader | 446 to 554 | 202 to 204 |
| The leader's site is cut off | 421 to 502 (0.4.0) | 207 to 209 |
| Another site is cut off | 92 to 135 (0.4.0) | 95 to 140 |
| The storm drill, banks that are not accused (only the replacement of suspected carriers) | 527 to 707 | 527 to 544 |

The reports lead to a timeout at once, without a round of complaints, which saves a one-way delay against the prototype's 207 to 219. That gives liars nothing new: they could already show their complaints to a single voter.
The detector has a timer of its own, since two waits for the 10 ms tick would add up to 20.

## False reports

Until it ends, a pause is the same as a freeze, so any limit below the view timeout replaces some pausing leader. Three terms keep that rare:

- **Usual pauses.** Every voter votes on every block, so 30 hosts show how long hosts pause, 30 times sooner than the leader alone would. The limit is 2.5 times the fourth longest. With the longest, one slow host would switch the detection off, and such a host should be replaced when it leads. Faulty voters can raise the limit, but only to the view timeout, which applied before.
- **Load.** An ordering thread's turns grow with its load, so the limit grows by 4 ms for each MB/s. At 100,000 batches/s that is 220 ms, and the view timers decide. Execution jobs do not delay an answer to a ping.
- **Own pauses** do not count against the leader, which matters where all nodes share a host.

| View changes without a fault, by seed | Before | After |
|---|---|---|
| Every host pauses five times a second, up to 1 s (12 s, 500 batches/s) | 1, 0, 0, 0 (p99 365, 125, 136, 190) | 2, 0, 0, 0 (p99 216, 127, 136, 164) |
| Seven liars that always complain and report, and links that stall for 200 ms (6 s) | 0, 0, 0, 0 | 0, 0, 0, 0 |
| Saturated links of 10 Mbit/s (5 s) | 0, 0, 0, 0 | 0, 0, 0, 0 |

**The one additional view change is inherent.** That seed's leader pauses in the second second of load, before the voters have seen long pauses. With shorter pauses the same seed's pause of 105 ms cost a longest wait of 203 with the view change, and 187 without.

## A leader that answers pings

With the [shuffled order](leader-order.md), one faulty leader still cost a p99 of 309 to 345 in 10 s, and two in a row 451 to 522, against a target of 300.
The prototype reported a leader once an own batch was 50 ms later than usual. That reached 110 to 265, but a report cannot tell who causes a stall, and faulty lane owners then replaced correct leaders: `lane-restarts` rose from 111 to 296, and `read-marker-flood` from 151 to 343.

The limit is now 60% of the view timeout, about 170 ms, with the allowances above. Only an attack that already holds a correct leader that long can end its view. A reported stall counts as a failed view, so that the next faulty leaders get the reduced limits.

| p99 of 3 s, one run each | Without | With |
|---|---|---|
| One faulty leader: `false-cut-ranges`, `silent-leaders`, `small-batch-flood` | 402, 360, 414 | 273, 314, 320 |
| The same: `forged-batch-flood`, `padded-blocks` | 415, 199 | 415, 199 |
| Seven in a row, three seeds: `silent-leaders` | 1,218 to 1,228 | 1,145 to 1,153 |
| The same: `forged-batch-flood`; `padded-blocks` | 1,287 to 1,344; 1,157 to 1,207 | 1,321 to 1,375; 1,157 to 1,207 |
| `read-marker-flood`, three seeds | 140 to 159 | 145 to 216 |

Over 10 s, in an order whose next leader is correct, as in 80% of orders, the p99 is 257 for `silent-leaders`, 255 for `small-batch-flood`, 213 for `false-cut-ranges` and **333** for `forged-batch-flood` (one run each; before: 320, 345, 339 and 339).
Runs of two and three faulty leaders cost 441 to 491 and 595 over 3 s. No report helps against `forged-batch-flood`: its leader floods only about nine voters, which are too few for 2f + 1 reports. Their complaints end the view 235 ms after their first report.

## All strategies

41 strategies ran for 4 s each, against commit b526a24. All changes of the data path since then are included. Two have a p99 over 1.2 times higher:

| Strategy | Before | Now | |
|---|---|---|---|
| `lane-restarts` | 101 | 134 | No view changes |
| `lanes-to-leader`, four seeds | 424 to 474, with 7 view changes | 357 to 650, with 10 | 417 to 699 and 8 without stall reports. Faulty owners stall correct leaders here, so they can cause stall reports, unlike reports of silence. |

`forged-batch-flood` (1,004 to 1,301) and [`forged-forward-flood`](leader-order.md) (1,592 to 3,177) were worse in an earlier run, and were not repeated.

## The search

1,014 evaluations with 10 voters at 300 batches/s, without floods of batches, started from `constant-complaints` and three other strategies. None violated a check, and none of the 40 findings uses a report.
The worst replays commit votes, with a p99 of 790 ms in 2 s.

## On real processes

One shared machine, three runs that alternate with 0.4.0. These figures include the frozen and the accused banks.

| Longest wait | 0.4.0 | Now |
|---|---|---|
| `drill freeze-leader --voters 16 --sites 5` | 461, 408, 537 | 255, 293, 264 |
| `drill storm-proofs` (p50 about 290) | 2,916, 2,720, 5,145 | 930, 897, 1,040 |
| The same, the highest p99 of a bank that is not accused | 1,507, 2,376, 1,786 | 610, 614, 602 |

## What failed

| Attempt | Result |
|---|---|
| Silence as an ordinary complaint, of which f + 1 suffice (prototype) | Seven liars and stalling links caused 3 to 10 view changes in 8 s |
| Reports without a budget (prototype) | No progress in one campaign seed: a first cut filled links of 10 Mbit/s in each of about 40 views |
| A carrier is silent if more than f other voters are heard | At the start of an overload on 10 Mbit/s, 22 to 50 correct carriers were replaced, whose uplinks were merely full. With certified blocks as the evidence, 0 to 2 are. |
| The load allowance computed at each review | It shrank while the leader paused, since nothing commits then: 166 ms instead of 290 at 100,000 batches/s. It is now fixed when the ping leaves. |
