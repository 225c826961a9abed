# Without lanes, the block budget took a slow link for busy processors

**Found by** a model that compared builds: nine voters on a saturated 4 Mbit/s committed about a tenth less after [c4d40623](../busy-processors.md). A model reviewer also saw that this commit had given three unit cases easier inputs.

| Cause | Rule now | Test in `leader_budgets.rs` |
|---|---|---|
| The wait of a block of 8 KiB counted as fixed. On that link its bytes take 110 ms, so the target rose from 0.6 to 0.9 timeouts, and three such blocks made work overdue. | The commit phase is the fixed wait, since it carries no payload. | `the_bytes_of_a_small_block_on_a_slow_link_do_not_raise_the_target` |
| A backlog that ended a view left all origins 64 KiB together, which that link needs over three timeouts for. So the next view ended too. | If the ledger was running, an origin keeps only what it has been committing. | `only_an_outage_leaves_few_origins_their_share_of_the_initial_window` |
| Pings that a load had lengthened allowed overlap if the commit phase was short. | The distance must also have explained the wait of some block of the view, as before that commit. | `blocks_overlap_only_as_far_as_distance_explains_their_wait`, with its old inputs |
| The leader's budget more than doubled on the evidence of one block. | It grows fourfold only if four times the wait meets the target. | The old case of `a_block_budget_follows_the_prepare_time` |

All four tests failed without their rule.

## Each change by itself

The share of the load that commits in the simulator, as the mean of five seeds.

| | 9 voters, 4 Mbit/s, 400 batches/s | 41 voters on three slow cores |
|---|---|---|
| 3cda72f7 | 34.0% | |
| Before | 39.6% | 59% |
| The commit phase as the fixed wait | 40.1% | 78% |
| Only proven bytes after a backlog | 47.7% | 58% |
| The limit on overlap | 33.8% | 59% |
| The rule for growth | 39.6% | 59% |
| All four (kept) | 35.8% | 77% |
| Also: an origin gives up what exceeds twice its open bytes once a handoff is a timeout old | 36.9% | 70% |
| Also: a window's target grows with the backoff | no change | no change |

The simulator did not show the regression, because its pings had allowed two blocks there, which also kept the lower target. The limit on overlap ends that accident.
Giving up unused bytes cut the longest wait on that link from 7 s to 4, but not [on saturated processors](handoffs-wait-under-overload.md), where the windows fill before any handoff is old. It was not kept, for its cost on shared cores.

65 voters on four cores at half the speed committed 97% of 500 batches/s without a view change, against 86%, in two seeds each. The windows of such a cluster had regrown slowly after its first view failed, which it no longer does. Their growth is unchanged.

## Real processes

Three alternating runs on a quiet machine of 32 cores. The second column also has the changes of staging, which these loads do not use.

| | 2109b320 | After |
|---|---|---|
| 9 voters on 4 Mbit/s: receipts; view changes | 2,549, 2,436, 2,178; 11, 14, 15 | 2,476, 2,686, 2,560; 8, 5, 8 |
| 151 voters on 15 cores: share with a receipt; view changes | 41%, 78%, 32%; 6, 2, 7 | 61%, 52%, 89%; 3, 4, 3 |
| 151 voters under churn on 32 cores: p99 in ms | 2,214, 1,543, 438 | 487, 700, 427 |

Neither build repeated the earlier 92 to 98% on 15 cores. The nine voters ran on other cores of that machine at the same time.

**Open.** 66 overloaded voters with slow processors of their own still commit about a quarter less than with overlap: 4,998 and 5,428 receipts. Their blocks are not late, and larger ones carry no more, so only overlap would help.
No signal was found that tells them from shared cores, where overlap costs far more.
With `window = 3`, 13 such voters commit 41% of their load against 34% in four seeds, and 17 commit 8,215 and 5,935 batches against 5,423 and 4,996. `known_issue_overloaded_slow_hosts_commit_less_than_with_overlap` is expected to fail.
