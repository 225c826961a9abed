# A slow leader kept a small cluster at the least credit

**Found** by seeds 428326, 563391 and 566694 of the simulation: with four distant voters and default settings, 4 to 18% of the allowed rate committed under overload.

**Cause.** The leader delayed its cuts by 120 ms, which is within the timeouts at that distance. Its controller took the delay for a queue, and granted the least credit. Owners complain only below that pace.

**Fix.** A voter with a backlog treats its work as waiting while the grant is at most twice the least, its own credit at least 16 times, and the median queues of its links under 10 ms. The leader is replaced within 2 s.

**Failed.** At 31 voters on 10 Mbit/s, that rule also applied to correct leaders, whose least credit fills such links. So it applies to at most 12 voters.

**Remaining.** A faulty leader can grant slightly more, or the least in a larger cluster, for its term. `known_issue_a_leader_limits_all_lanes_to_the_least_credit` is expected to fail: with 13 voters, 120 of 452 batches a second commit.

**Test.** In `a_leader_that_grants_the_least_credit_on_idle_links_is_replaced`, 17% commit without the fix. It also requires that a correct leader keeps its view.
