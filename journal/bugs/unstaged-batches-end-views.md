# Without lanes, batches of 55 kB end views on slow links

**Found** by a model tester of the core, as a lead: 31 voters on 10 Mbit/s, with three such batches a second, changed their view every 1.3 s.

I repeated it once on real nodes with kernel rate limits, on a busy machine: 24 views in 30 s, and 12 with one batch a second. All 85 and 24 batches had a receipt, the slowest after 2.4 and 1.4 s, and none was refused.

The simulator shows longer waits. With 31 voters and two batches of 55 kB a second for 10 s, which is half of what the links allow, the slowest batch of six seeds took 1.6, 2.8, 7.9, 8.0, 8.7 and 12.7 s. All had a receipt, and there were at most two view changes. With 65 voters and three of 52 kB a second for 30 s, it took 19 to 34 s, and 4 of 309 had no answer 10 s after the load.
That misses the simulator's limit of 5 s for an answer, so it is a known issue.

**Likely cause.** A batch of up to 64 KiB travels inside its block, whose copies at the leader and at a relay take about 0.5 s together. That exceeds a view timeout without backoff.

**Not changed.** A lower limit for staging would add a round of inventories between all voters to each such batch, on fast links too.

`known_issue_batches_below_the_staging_limit_wait_long_on_slow_links` is expected to fail.
