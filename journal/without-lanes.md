# Large clusters, local networks and catch-up after the change to lanes

The real runs shared 32 cores with other work, at a load average of 40 to 140. They show collapses, but no ratio: the same
binary's p99 moved twentyfold between runs. Simulated figures are single runs of 4 s at peak load, unless stated.

## Above 64 voters, overload stopped the ledger

The first run of 151 voters left 9,014 batches unanswered, with 93 view changes and 2.6 million handoffs. The simulator showed the same
at 66 voters with 50 Mbit/s (82 receipts of 7,998), and with processors 25 times slower (362).

- A first block of 128 KiB outlasted the repair timer, and the repairs filled the link. The next leader began at the same size.
- Each view change sent every origin's window again. The window shrank only on commits, by a tenth.

`leader_budgets.rs` replaces both controllers. Cells are receipts of about 8,000, at 65 or 66 voters. Each row adds to the one above.

| Design | 50 Mbit/s | 100 Mbit/s | Slow processors |
|---|---|---|---|
| The lanes' `Window` for both | 82 | | 362 |
| Blocks start at 32 KiB and aim at a third of the timeout; the window follows each commit | 1,634 | 3,271 | 2,398 |
| Three full blocks overlap | 2,704 | 6,282 | 2,286 |
| Four overlap; blocks aim at 45% of the timeout, and windows at 1.3 timeouts | 3,511 | 6,819 | 3,029 |
| 60% and two timeouts; an origin complains after three | 2,214 | 6,998 | 5,259 |
| The window grows half as fast; overlap starts at one block; the first has 16 KiB; the repair timer scales with bytes | 3,265 | 7,200 | 4,387 |

The last row's slow processors were on five sites, and the others' on one. The low targets failed on the real machine: when processors are the
limit, small blocks only add certificates, and 151 voters refused 350 and 2,925 batches where 5b3c9e1 refused none. Four full blocks at the
start of a view failed too: at 65 voters and 50 Mbit/s, 469 receipts and 14 view changes. A window cut to a sixteenth at a view change
was no better than a quarter.

**Unsolved:** the first seconds of overload still cost one or two view changes, and batches that were at the leader then wait up to 5 s.
At 20 Mbit/s they are not drained 5 s after the load. Peak load at 151 voters needs 115 Mbit/s at the leader.

Real runs of the last design, alternating, as p50 / p99 in ms and the cores that the nodes got:

| Load | Now | 5b3c9e1 |
|---|---|---|
| 151 voters, peak | 917 / 4,833, 20 cores; 1,747 refusals | 5,644 / 10,461, 12 cores |
| 151 voters, 500 batches/s | 200 / 348, 23 cores | 7,418 / 9,740, 8 cores |
| 71 voters, peak | 264 / 496, 10 cores; 61 / 157, 15 cores | 843 / 1,458, 8 cores; 1,773 / 3,473, 8 cores |

With 21 to 23 cores each, two more pairs at 151 voters and peak load had a p99 of 2,183 against 505, and 592 against 886. With `window=1` one run had 470,
and another collapsed in its fourth second, with 1,621 unanswered; 5b3c9e1 then had 3,932. So blocks now overlap on a local network only behind
a backlog of 192 KiB, as in 5b3c9e1. That rule has not been measured, and no run shows that the new code is within 1.3 times of 5b3c9e1.

## Spacing on a local network

Lane data waited up to one and a half block intervals for a vote's packet. Between sites that hides behind the cut's hop, but locally it was
a third of the latency. Now the leader gets it four times in an interval, and the others as soon as a cut names it.

| Simulated, one site, 31 voters: p50 / p99 | Before | After |
|---|---|---|
| 100 batches/s | 11 / 17 | 7 / 12 |
| Peak | 12 / 17 | 10 / 12 |

On loopback, one run each gave a p50 of 11.5 and 9.9 ms at 100 batches/s, where 5b3c9e1 had 5.8, and 15.2 and 13.2 at peak, against 8.0.
The likely rest is processor time: 6.5 cores against 4.1, and three times the messages, because all voters get all commit votes and statuses.
Holding unawaited commit votes for 30 ms changed neither on loopback, and was dropped.

A local bank also keeps its batches in its own lane until that is saturated. At 15,000 batches/s this cut the simulated handoffs from 4,731 to 24,
and the p99 from 15 to 14 ms. On loopback with 4 voters at 40,000 batches/s the lane saturates, and the handoffs stayed at 30,000.

## Excluded members slowed a voter's catch-up sixfold

Twelve of them asked for the history, and a voter's catch-up took 2.3 s instead of 0.38. The first guess was their share of the bulk queue, but
a weight of one eighth changed nothing. The link was fair to each connection, so the voters saw no queue, the pace rose to 90 MB/s on 100 Mbit/s,
and twelve connections stayed full. Now one such member's responses get the time to leave at 2 MB/s before another's follow. A single one is not
slowed. On a link below 16 Mbit/s that is fair to each connection, several connections can still fill.
