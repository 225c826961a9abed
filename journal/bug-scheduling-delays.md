# Open: 151 voters that are short of processor time fall far below their load

**Found** by a model tester of progress. On one saturated machine, `meridel-lab bench --voters 151` committed 120 to 1,300 of 2,000 batches/s for its first 4 to 12 s, and `drill churn` failed.

**Cause, shown in the simulator only.** I let each node run for 4 ms in every 60 to 150. With 151 voters and 100 ms, blocks then stayed near 9 kB and the rate at a few hundred a second, as on the real machine.
The block budget and the handoff windows aim at a part of the view timeout, which follows the median round trip. A node pings one voter every 50 ms and takes the lower of two samples, so with 151 voters that median
lags by over 10 s. Until then the budgets take the delay for a full link.

With 13 voters, 1,000 batches/s and 60 ms, the eighth second has 999 commits at the default ping interval, and 271 if a round of pings takes as long as with 151 voters.

**Tried.** I let the block budget's target follow the time of the commit phase, which takes a block's path without its bytes. That gave 371 instead of 271, and I dropped it.
Faster pings in large clusters are the next thing to try. They cost processor time, so they need a measurement on real nodes; my one run, on a machine with a load average of 65, did not finish in 200 s.

**Tests.** `known_issue_a_large_cluster_adapts_slowly_to_scheduling_delays` is expected to fail, and `the_ledger_adapts_to_scheduling_delays_that_pings_reveal_quickly` is its control.

**On real processes,** at 53313e4 on 32 idle cores, three runs of 151 voters at peak answered every batch. One run of `drill churn` failed: p99 was 82 s after the fault, and batches stayed unanswered. It is not proven that this has the same cause.
