# Without lanes, batches of 55 kB end views on slow links

**Found** by a model tester of the core, as a lead: 31 voters on 10 Mbit/s, with three such batches a second, changed their view every 1.3 s.

I repeated it once on real nodes with kernel rate limits, on a busy machine: 24 views in 30 s, and 12 with one batch a second. All 85 and 24 batches had a receipt, the slowest after 2.4 and 1.4 s, and none was refused.
So no promise is broken, and [protocol.md](../docs/protocol.md#without-lanes) lists it as a weakness of that path.

**Likely cause.** A batch of up to 64 KiB travels inside its block, whose copies at the leader and at a relay take about 0.5 s together. That exceeds a view timeout without backoff.

**Not changed.** A lower limit for staging would add a round of inventories between all voters to each such batch, on fast links too.
