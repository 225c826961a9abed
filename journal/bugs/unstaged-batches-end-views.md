# Without lanes, batches of 55 kB end views on slow links

**Found** by a model tester of the core, as a lead: 31 voters on 10 Mbit/s, with three such batches a second, changed their view every 1.3 s.

I repeated it once on real nodes with kernel rate limits, on a busy machine: 24 views in 30 s, and 12 with one batch a second. All 85 and 24 batches had a receipt, the slowest after 2.4 and 1.4 s, and none was refused.

The simulator shows longer waits. With 31 voters and two batches of 55 kB a second for 10 s, which is half of what the links allow, the slowest batch of six seeds took 1.6, 2.8, 7.9, 8.0, 8.7 and 12.7 s. All had a receipt, and there were at most two view changes. With 65 voters and three of 52 kB a second for 30 s, it took 19 to 34 s, and 4 of 309 had no answer 10 s after the load.
That misses the simulator's limit of 5 s for an answer, so it is a known issue.

**Cause.** A batch of up to 64 KiB travels inside its block, whose copies at the leader and at a relay take about 0.5 s together. That exceeds a view timeout without backoff.

**Fix.** The leader tells the origins to stage such batches, once one alone has made two consecutive blocks outlast the timeout. The limit lasts 10 s, and no longer than the view. Two overlapping blocks count as one, because one pause makes both late.

| 31 simulated voters, two batches of 55 kB a second | The longest wait on 10 Mbit/s, five seeds, in s | p50 on 100 Mbit/s, in ms |
|---|---|---|
| Before | 9.0, 11.4, 10.9, 3.9, 7.9 | 129 |
| Staging for 60 s after a failed view, instead of four timeouts | 9.4, 10.6, 10.9, 3.9, 7.5 | 129 |
| Always staging | 1.4, 1.6, 1.1, 1.0, 1.0 | 331 |
| The leader's limit (kept) | 1.0, 1.6, 1.2, 1.4, 1.3 | No block is late there |

An origin cannot decide it: a follower's wait omits the block's way to it. The trace also showed followers counting staged batches as bytes that the links had carried. One then led with a budget of 330 kB where 18 kB fit, and its blocks took up to 2.5 s. They now subtract them, as the leader did.

**That did not help real nodes.** With 31 of them at one site on 10 Mbit/s, such a block ended its view before it had a certificate, so no leader set a limit. The simulator does not show that.
So if a view fails within 10 s after the staging that follows a failure, that staging now lasts 10 s. One crash, or a run of dead leaders, does not cause this.

| 25 s on a busy machine | View changes | p50, ms |
|---|---|---|
| 2109b320 | 16, 18 | 1,049, 976 |
| The leader's limit | 16, 21 | 1,226, 1,347 |
| Both rules, in later runs | 2, 7, 7 | 537, 648, 603 |

Such a load thus still ends a few views in each 10 s. Two faulty leaders can have batches over 8 KiB staged for 10 s, of which a leader downloads one in each round trip.

**Cost.** One message of peer protocol 6. In each view, and after each 10 s, two such blocks still delay small batches. A faulty leader can make origins stage every batch over 8 KiB during its own view.

**Tests.** `batches_of_55_kb_are_staged_once_they_make_blocks_late` was the expected failure, and is unchanged. `staging/tests.rs` has both rules.
