# Without lanes, large consecutive blocks on busy processors

**Problem.** `taskset -c 0-14 meridel-lab bench --voters 151 --duration-s 15 --drop-refused` committed 3 to 16% of its 2,000 batches/s on a busy host, and 29% on a quiet one.

## Where the time went

Both columns are one run of 3cda72f7 on 15 quiet cores. The leader logged each block, and `perf` sampled seconds 6 to 10. The second had a switch that turned off overlap and the relays' exchange.

| | Unchanged | Without overlap |
|---|---|---|
| Batches/s; view changes | 577; 5 | 1,392; 3 |
| A full block in the first two seconds: kB; ms to its prepare certificate | 14 to 25; 210 to 450 | 16 to 217; 110 to 410 |
| A block in the steady state | 45 to 150; 350 to 380 | 150 to 210; 160 to 220 |
| p50 / p99 of a receipt, ms | 5,140 / 16,506 | 490 / 8,077 |
| Share of the cores: BLS | 22% | 22% |
| Ed25519, with the building of key tables | 21% | 24% |
| The rest of the ordering threads | 22% | 31% |
| Their system calls | 13% | 10% |
| Client streams; load generator | 7%; 6% | 2%; 3% |
| Idle | 5% | 2% |

**The limit.** A block costs each node three BLS checks and two signatures, 4.6 ms, whatever its size. That is 46 ms of 15 cores, and about 60 with its packets. By the profile, a batch costs a node about 25 us, or 0.25 ms of those cores.
Blocks of 200 ms can thus carry 2,800 batches/s, and four overlapping blocks with the same wait carry none. The machine was busy in both runs, so the only gain is in less work for each batch.

## Causes

| Cause | Rule now |
|---|---|
| Late commits raise [the distance](quorum-distance.md), here from 9 or 20 ms to between 45 and 160. Distance allowed overlap, and overlap made the commits later. | Overlap follows only the distance that pings show. |
| One quick block allowed four full blocks for the rest of its view. Their waits then shrank the budget. | The depth follows the time from a prepare certificate to its commit. That phase carries no payload, so a full link hardly lengthens it, and busy processors do. Relays exchange aggregates only while it allows two blocks. |
| If an empty block takes longer than the target, the budget fell to 8 KiB, and a backoff divided that. In a simulated run, blocks of 4 and 22 kB took 210 and 224 ms. | Without overlap, the target is twice the wait of a small block, up to nine tenths of the view timeout. A backoff divides only a view's first size and the least one. |
| From 16 KiB, the budget needed five blocks to reach the load, and the backlog of that time became overdue. | A leader's budget grows up to fourfold while blocks do not overlap. A follower's wait omits the way to it, so its budget only doubles. |

## Options on real processes

One run each on 15 quiet cores, with switches in 3cda72f7. Each row adds to the one above, except the last two.

| | Batches/s | p99, ms | View changes | Kept |
|---|---|---|---|---|
| Unchanged | 577 | 16,506 | 5 | |
| No overlap and no exchange | 1,392 | 8,077 | 3 | by the rules above |
| The tables of all payment keys built at the start | 1,547 | 4,993 | 1 | no: tables have since become five times cheaper to build |
| Fourfold growth, and a target of twice the least wait | 1,711 | 3,321 | 1 | yes |
| That, with ticks of 19 ms instead of 10 | 1,704 | 2,484 | 1 | no |
| Fourfold growth, and 3 ms of timeout for each voter instead of 1 | 1,780 | 1,806 | 0 | no: every failover of 1,000 voters would take 2 s longer |

## Result

Three alternating pairs on 15 cores of a host whose other jobs had a low priority. 15d05864 also has cheaper Ed25519 checks and tables, whose own gain here was not measured.

| | b45ff0d8 | 15d05864 |
|---|---|---|
| Share of the load with a receipt | 68%, 68%, 68% | 98%, 92%, 97% |
| p99 of a receipt, ms | 8,077, 8,036, 8,741 | 1,251, 2,654, 2,324 |
| p50 / p99 of a refusal, ms | 62 / 1,761, 154 / 2,310, 105 / 1,933 | 272 / 971, 549 / 2,114, 766 / 2,048 |
| View changes | 3, 3, 4 | 0, 2, 1 |

So b45ff0d8 did not repeat its earlier 3 to 16% here. The hosts of those runs were probably busier.

## Under churn, on 32 cores

On a quiet machine, `--churn-interval-s 3` had a p99 of 576 and 565 ms at 3cda72f7, and 544 and 578 without overlap. The earlier 859 to 2,877 ms of b45ff0d8 did not recur there, and was not bisected.

In three alternating pairs on another quiet machine, 766001fb had a p99 of 10,666, 580 and 573 ms, and 15d05864 of 451, 434 and 488. The first of those runs had five view changes, and the others none.

## What failed

- **Late ticks as the sign of busy processors.** With 15 cores the leader's were 1 to 9 ms late, and with 32 cores up to 2.
- **The commit phase as the only rule.** Slow hosts with their own processors gain from overlap, because leader, relay and voter execute a block in turn. With 66 simulated voters on five sites at a 15th of the speed, p99 rose from 821 to 1,121 ms.
  So two full blocks may always overlap if the least distance is two thirds of the view's least wait. A flag that one such block set for the view failed too: the pings of a start had set it on one machine.
- **The commit phase as a limit for small blocks too.** Those 66 voters then refused up to a fifth of their load.
- **One byte limit for all unprepared blocks.** 65 voters on 100 Mbit/s committed 5,604 to 6,087 of 8,000 batches, against 5,929 to 6,365.
- **The higher target beside overlap.** It raised p50 from 296 to 414 ms for 31 voters on 20 Mbit/s.

## Cost

Simulated, with seed 0 before, and seeds 0 and 1 after. Seeds differ by about a tenth under overload.

| Case, at 2,000 batches/s unless stated | Before | After |
|---|---|---|
| 101 voters, five sites, an exclusion every 2 s: p50 / p99 | 108 / 198 | 108 / 198, 106 / 191 |
| 66 voters, five sites, a 15th of the speed | 502 / 821 | 506 / 887, 519 / 815 |
| 31 voters, 20 Mbit/s, 500 batches/s | 296 / 436 | 296 / 436, 235 / 352 |
| 65 voters, 100 Mbit/s: receipts of 8,000 | 6,424 | 6,365, 6,014 |
| 65 voters, 50 Mbit/s | 3,413 | 3,554, 3,519 |
| The same on one site | 2,913 | 2,792, 2,815 |
| **66 voters, one site, own processors at a 30th of the speed:** receipts of 16,000 | 6,975 | 5,504, 5,113 |

The last case had gained from the false distance. While near voters withhold their votes, blocks no longer overlap for the remote ones, which costs a batch part of a block time.

## Tests

`Cluster::share_cores` makes simulated nodes compete for cores. `half_of_the_load_commits_on_shared_cores_that_any_block_keeps_busy` has 41 voters on three slow ones. Over six seeds, 28 to 40% of its load committed before, so it failed, and 47 to 75% after.
The unit tests of `leader_budgets.rs` have a case for each rule.

## Still open

The rules for the target and for growth have [since changed](bugs/small-blocks-raise-the-target.md), which ends the first case below.

Where an empty block takes most of a view timeout, the first seconds still end a view. The handoff windows then shrink, and grow by only a few percent in each round trip, because three block times without any queue are near their target.
One simulated run, of 65 voters on four cores at half the speed, committed 44% of its load for that reason, against 80% before. [Handed-off batches](bugs/handoffs-wait-under-overload.md) still wait long.

A new epoch of 1,000 voters has lost its first view on real machines. Its first block passes through relays, and has only the timeout of a direct one. Simulated exclusions ended no view, though: with 101 voters of which 20 or 24 were frozen, at a 12th of the speed
or on 50 Mbit/s, and with 301 at a sixth of the speed. So that timeout was not changed.
`half_of_the_load_commits_on_shared_cores_that_any_block_keeps_busy` failed without these changes.
