# Windows that follow the load

**Problem.** The budgets of the lanes had fixed ceilings and first sizes, chosen for links of 10 to 100 Mbit/s. Simulated, 31 voters refused 12 to 45% of the first second of 100,000 batches/s on idle links, and then
needed two more seconds. On 31 machines a batch took 119 ms to reach a proposal at 40,000 batches/s, while the machines were 73% idle ([where-time-goes.md](where-time-goes.md)).

**Method.** `load --long-references --transfers 32 --processor-cost 10 --rate 10000`: a tenth of the batches, ten times as large, which are the bytes of 100,000 batches of ten transfers a second. 31 voters on five sites, from an idle ledger. Single runs. Latency is p50 / p99 in ms.

## Decision

Fixed larger sizes carry the load, but are what floods and withheld ranges exploit. So every ceiling is a multiple of the ledger's recent peak rate ([table](../docs/protocol.md#flow-control)). Each voter has received those bytes itself.
Below about 20 Mbit/s of batches no ceiling rises, so slow links and attacks at peak load meet the old limits.

| Step | 45% from one bank, 2 Gbit/s: refused in the first second; its latency; the next second's |
|---|---|
| 0.4.0 | 4,437; 188 / 908; 133 / 434, and 1,197 refused in the third |
| Ceilings follow the rate; the send window doubles in each step without delay | 2,268; 114 / 667; 97 / 129 |
| The same with the optimistic range fixed at 16 KiB | 2,192; 132 / 681; 113 / 146 |
| The window quadruples, and a lane that only waits for that reports no queue | 0; 115 / 369; 98 / 138 |

The last row's second half mattered most. Every lane is full in its first round trip, origins remember a queue for 500 ms, and while most lanes have one an origin hands off only what it committed in the last second.

## What failed

| Attempt | Result |
|---|---|
| A ramp whenever one step has no delay | A full link has such samples too: 13 voters in overload on 10 Mbit/s had p50 830 instead of 670. Half the target delay now pauses it for a second. |
| A ramp for a window that is half used | Paced bytes meet no queue at any rate below the link's. A chain on 10 Mbit/s had 2,154 skipped batches, above its test's limit. The window must have been full. |
| Four times the allowance, twice the handoff limit, and a larger first grant | 1,900 refused instead of 2,268: they were not the limit |
| An optimistic range of 100 ms of the mean lane, on 1 Gbit/s | 624 pulls in 3 s, and the leader sent 127 Mbit/s of answers. 50 ms had half the pulls and the same latency. |
| The old limit of 256 KiB for the parked successors in a cut | A ramped chain parks more than that behind one lost link. The rest was placed again in one lane: 1,501 ms against 624 unchained. The limit is now 1 MiB. |
| A ramping lane reports no queue, whatever it holds | Batches of 8 kB on 10 Mbit/s are twice the first window, and each takes 185 ms of a link. Origins handed off more of them: longest waits of 4.8 to 5.5 s in six seeds, against 3.0 to 5.5 before. With at most 1.5 windows in the lane: 3.2 to 4.0. |
| A send window's target that rises to 30 ms with the rate, since packets then wait for threads | No gain with simulated processors at 95%: 108 / 156 against 104 / 145. |

## The first second

Other lanes still report queues at a start, so an origin's handoffs were held to what it had just committed, and then to its allowance at each carrier. With 45% from one bank, 1,505 batches were refused in the first second.
An equal share of a second of the ledger's rate, on top of that limit, left about 1,250. Three times the allowance as well left 13 to 39.

## Busy hosts

On 31 noisy machines the first second at 100,000 batches/s still had a p99 of 1 s or more. The simulator shows the same once every host pauses most of the time:
`tail none --mbit 2000 --processor-cost 10 --transfers 70 --rate 16000 --warmup 0 --duration 1 --pauses-per-minute 12000 --min-pause-ms 7 --pause-exponent 3`. One late sample pauses the ramp for a second.
A tolerant ramp takes the greater of the sample and its moving average, and below half the target grows to the size that would meet 80% of it.

| Ramp | p99 of two seeds; refused | Cost |
|---|---|---|
| Strict | 918-1,084; 2,238-2,826 | |
| Tolerant once the ledger carries 20 Mbit/s | 875-885; 1,579-1,776 | None found |
| Always tolerant (a setting, since removed) | 378-423; 51-69 | 8 kB batches on 10 Mbit/s: p50 1,606-2,018 instead of about 1,500 |
| Tolerant until a delay of twice the target | 383-420; 51-69 | None on 10 Mbit/s. On 100 Mbit/s one bank's burst overshot: 964 ms instead of 624, and `a_chain_passes_carriers_that_drop_its_links` failed. Holding a round trip after each ramp did not cure that. |
| The same, with the average multiplied at each ramp | 930-942 (one seed) | That test still failed |

The first samples cannot tell 5 ms of a busy host from 5 ms of a 100 Mbit/s link, and the first 200 ms decide the backlog.

## A probe while the ledger is idle

Noise can only make a link look slower, so padding that arrives quickly is a proof (docs/protocol.md#fast-links). With it the ramp is tolerant, and the windows start large. The command above, simulated, with the probe's first version:

| Hosts | Before: p50 / p99; refused | With the setting | With the probe |
|---|---|---|---|
| Quiet | 84 / 240 | | 84 / 140 |
| Busy | 180 / 885; 1,776 | 152 / 379; 51 | 141 / 260 and 151 / 302; none |

- **A proof can be stale.** If all links fall from 2,000 to 10 Mbit/s and an overload follows, the first second commits only 211 batches, and the longest wait is 3.7 s. No view ends.
- **Padding for every voter flooded a slow one's downlink.** A file on 1 Mbit/s took 56 to 100 s instead of 21. A late recipient now gets no more, an attempt yields to work, and each failure delays the next eightfold.
  My first guess, an inflated baseline of the delays, was wrong.

## Stalls that look like queues

On busy hosts the credit held the prepare time at its target and refused up to 43% of the load, while a third of the cores were idle ([questions 12 and 13](where-time-goes.md#question-13)).
The targets of the credit and of a small lane's send window are now multiplied by the ledger's rate in units of 7 MB/s, by one to three. Links of 100 Mbit/s and less therefore keep theirs.
Simulated, as p50 / p99 in ms, one seed unless stated:

| Case | Before | After |
|---|---|---|
| 31 voters, 65 MB/s, hosts that stall for 25 ms and more | 314 / 1,488; 13% refused | 282 / 542; none |
| 7 voters, 50 MB/s, the same hosts, three seeds: p99; refused | 1,290, 1,790, 613; 9%, 35%, none | 518, 622, 554; none |
| 13 voters, 50 MB/s, the same hosts, three seeds: p99; none refused | 524, 400, 544 | 479, 372, 577 |
| **The cost:** twice what links of 300 Mbit/s carry; receipts in 4 s | 454 / 1,175; 22,114 | 674 / 1,506; 25,115 |
| Three times what the processors carry: the seconds' p50; commits in the fourth | 554-751; 2,438 | 886-1,122; 2,513 |

So a true overload waits about half as long again. We accept that: overload is rare, and shared hosts are not.
