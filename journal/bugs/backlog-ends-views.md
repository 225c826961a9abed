# A backlog ended the view of each next leader

**Found** on 31 machines at 150,000 batches/s, where a slow leader's resignation was followed by five views in a second ([question 9](../where-time-goes.md#question-9)).
The simulator repeats it once each executor has a thread of its own: 13 voters at 11 MB/s, whose executors are half busy, and a leader that becomes three times slower.

**Cause.** Each successor put 2 MiB of the backlog into its first cut. It executed them, and then the voters did, which took longer than work may wait. The block was lost with the view, and the next leader had a larger backlog.

**Fix.** A cut has at most what the leader's executor does in a sixth of the view timeout, by its speed in the last 200 ms with jobs, and at least the least credit of each owner.

| Limit on a cut's execution | View changes in four seeds | p99 in ms |
|---|---|---|
| None | 11, 7, 9, 9 | 1,138-2,440 |
| A quarter of the timeout | 1, 1, 1, 1 | 751-905 |
| An eighth | 1, 1, 1, 1 | 732-895 |
| A sixteenth | 1, 1, 1, 1 | 776-928 |

**Rejected on paper.** More time for a successor under load would also go to each of f faulty leaders in a row.

**Cost.** With all executors near saturation, an eighth gave a p99 of 124 and 140 ms, against 116 and 117. A node that executes inline has no measurement, and no such limit. The fix has not run on 31 machines.

**Test.** `the_successor_of_a_slow_leader_keeps_its_view_under_the_backlog`, which failed without the fix.
