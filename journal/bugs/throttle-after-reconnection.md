# Correct voters throttled each other after an outage during a large batch

**Found** by a model tester of progress: on links of 10 Mbit/s, an outage of 3 s during a batch of 1.9 MB was followed by 9 to 26 s without a commit.

**Cause.** Lane data shares the control connection with votes, and its unused bytes count as waste, with a burst of 1 MiB. A correct owner exceeded that in two ways:

- A new connection reset its cursor, so it sent the batch again from the start.
- A receiver dropped the part that it held, because the batch had committed without it, or because the owner had restarted the lane during the outage.

**Fix.** After a reconnection the owner waits for the receiver's status, and continues from the position in it. Unused bytes of a large lane draw on a separate allowance of 4 MiB, which refills in about a minute.

My first version let that allowance cover any dropped batch. `an_owner_is_throttled_for_a_large_batch_only_if_it_withdraws_it` then failed, rightly. A *complete* batch is now exempt only once after each disconnection.

**Cost.** A faulty voter can waste 4 MiB more at once, and 62 kB/s more, on each connection. A lane with data in flight resumes up to 100 ms and a round trip later.

**Tests.** `a_lane_continues_after_a_reconnection_where_its_receiver_is` (1.66 MB sent again without the fix) and
`an_owner_is_not_throttled_for_a_large_batch_that_commits_while_a_receiver_is_cut_off` both fail without it.
