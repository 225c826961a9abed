# Partly open: 151 voters that are short of processor time fell far below their load

**Found** by a model tester of progress. On one saturated machine, `meridel-lab bench --voters 151` committed 120 to 1,300 of 2,000 batches/s for its first 4 to 12 s, and `drill churn` failed.

**Causes.** I logged each block's size, wait and backlog on 41 real voters with BLS keys and 8 cores. Each test below failed with only its own fix turned off.

| Cause | Fix | Test, and its figure without the fix |
|---|---|---|
| Each epoch began with blocks of 16 KiB, and ended before they grew. | A timely view passes its budget on. | `consecutive_epoch_changes_do_not_starve_batches`: 1,199 of 5,000 batches |
| Under a backlog four blocks overlapped. Their certificates alone took 300 ms, over the target, so blocks shrank to 8 KiB and stayed there. | Small blocks overlap only as far as distance explains their wait. | `overlapping_blocks_do_not_shrink_the_budget_of_busy_processors`: 102 kB/s, not 600 |
| After a view change, copies of ordered batches used up the budget, which then never grew: 3 kB blocks beside a backlog of 561 kB. | The leader drops them first. | `copies_of_ordered_batches_use_up_no_block` |
| A planned handover counted as a stall, and shrank the handoff windows. | Only a failed view does. | `handovers_keep_the_rate_under_scheduling_delays`: 1,813 commits in three seconds, not 3,361 |
| The median round trip lagged by two rounds of pings, 15 s with 151 voters. | A sample that jumps triggers three more pings. | `a_large_cluster_adapts_to_scheduling_delays`: 669 commits a second |

**The drill had a gap.** Its proxy damaged only a page that reached the end of its epoch. After a short absence the node got a partial page under the genuine closing certificate, downloaded the rest, and failed the
drill by entering epoch 1. I found that by reading, after runs with `--epochs 2`. The proxy now damages such pages too.

**Tried and dropped.**

- A budget whose target follows the commit phase gave 371 commits a second instead of 271.
- I guessed that a closing item shuts batches out of its block, and sorted it last. No figure changed.
- Holding a motion back until the backlog had drained showed no gain in three real runs.
- Faster pings in clusters of every size made `staged_batches_on_slow_links_leave_room_for_blocks` fail, with 209 of 233 receipts. They now apply only to rounds of over 2 s. That test is close to its limit.

**Cost.** One more lookup for each batch at the leader. A leader on a slow link can inherit blocks that are too large, and lose its view. Small blocks no longer overlap on a slow local network.

**On real processes,** with 32 cores, `drill churn` left 35,473 operations unanswered at 7866809, just before these fixes. It passed one run after them, but with p99 21 s. On a host that withheld a quarter to half of the
processor time, neither commit finished it in 170 s.

**Still open.** Each failed view quarters a bank's handoff window, which regrows by at most half in each commit latency. With little spare capacity, the backlog of the first seconds took 39 s to drain in that run.
`known_issue_a_busy_bank_recovers_slowly_from_failed_views` shows the mechanism on 13 voters, where it lasts only two seconds.
