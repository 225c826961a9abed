# 151 voters that are short of processor time fell far below their load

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

## Failed views, and the recovery from them

I then logged blocks, windows and complaints on 151 real voters. The benchmark uses about two thirds of what 32 cores can order, so a host that is slower for a second overloads it.

| Cause | Fix | Test |
|---|---|---|
| Busy processors delayed pings by 18 ms, which counted as distance beside an idle wait of 35 ms. Blocks overlapped and shrank to 8 to 40 kB, and the rate fell to a quarter. From 192 KiB on they overlapped anyway, took up to 650 ms, and ended the view. | Only a distance and a wait from the same time allow overlap, at any size. | `blocks_overlap_only_as_far_as_distance_explains_their_wait` |
| One late round shrank the busiest bank's window from 68 to 1 KiB, and one failed view from 130 to 16. | It keeps what the bank has been committing in 1.5 timeouts. | `a_handoff_window_keeps_its_proven_bytes` |
| Under overload, 150 quartered windows still held seconds of work, so views failed in a row, each with small blocks at first. | A view that ends while blocks commit cuts each window to that size at once, and passes its block budget on. | The same, for the window. `a_failed_view_passes_on_its_block_budget_only_if_its_blocks_were_timely`: a first block of 18 kB without it |
| A window grew by a quarter in each commit latency. | It grows twice as fast while the latency is within half of its target. | `a_busy_bank_recovers_quickly_from_failed_views`: 594 commits a second without it, against a limit of 700 |

**Tried and dropped.** A larger timeout for each voter did not help `drill churn`. Regrowth to the size before a stall, at three times the pace, left 4 MB at an overloaded leader.

**Cost.** Large blocks no longer overlap on a local network, which can lower the highest rate without lanes on separate machines. I did not measure that.

**Measured.** In six alternating runs with 151 voters, 0964a02 had a p99 of 369 to 427 ms and no refusal. Its parent had 384 to 435 ms in five, and 7.8 s with 5,265 refusals in the first.
A machine's first run is often its worst, so these runs do not prove a gain.
