# A slow leader kept a small cluster at the least credit

**Found** by seeds 428326, 563391 and 566694 of the simulation: with four distant voters and default settings, 4 to 18% of the allowed rate committed under overload.

**Cause.** The leader delayed its cuts by 120 ms, which is within the timeouts at that distance. Its controller took the delay for a queue, and granted the least credit. Owners complain only below that pace.

**Fix.** A voter with a backlog treats its work as waiting while its own credit is at least eight times the grant, its send window is at least the grant, and the smoothed queues of its links and of its certificates are under 10 ms. The leader is replaced within 2 s.

**Failed.** The first rule lacked the send window. At 31 voters on 10 Mbit/s it then applied to correct leaders, whose least credit fills such links, so it was limited to 12 voters and twice the least credit. With 13 voters, 120 of 452 batches a second committed. It also used single samples of the queue, and each burst of a lane restarted its timer.

**Remaining.** A faulty leader can grant over an eighth of what the voters would, or raise their queues by proposing in bursts.

**Tests.** In `a_leader_that_grants_the_least_credit_on_idle_links_is_replaced`, 17% commit without the fix. It also requires that a correct leader keeps its view. `a_leader_cannot_limit_many_lanes_to_the_least_credit` has 13 voters.
