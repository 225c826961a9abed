# A slow leader kept a small cluster at the least credit

**Found** by seeds 428326, 563391 and 566694 of the simulation: with four distant voters and default settings, 4 to 18% of the allowed rate committed under overload.

**Cause.** The leader delayed its cuts by 120 ms, which is within the timeouts at that distance. Its controller took the delay for a queue, and granted the least credit. Owners complain only below that pace.

**Fix.** A voter with a backlog treats its work as waiting while its own credit is at least eight times the grant, its send window is at least the grant, and the smoothed queues of its links and of its certificates are under 10 ms. The leader is replaced within 2 s.

**Failed.** The first rule lacked the send window. At 31 voters on 10 Mbit/s it then applied to correct leaders, whose least credit fills such links, so it was limited to 12 voters and twice the least credit. With 13 voters, 120 of 452 batches a second committed. It also used single samples of the queue, and each burst of a lane restarted its timer.

**Bursts.** In seed 32023160 such a leader stayed for 3 s at the least credit, and 16% of the allowed rate committed. Its bursts, and a route that had just become longer, kept the voters' link queues above 10 ms.
A send window of twice the grant now overrides that condition, because it has grown only while the uplink had no queue. The certificates must still be quick.

| Rule | Seed 32023160 | Failures in 60 runs of its plan |
|---|---|---|
| Before | Fails | 5 |
| A window of twice the grant (chosen) | Passes | 1, at 24% of the allowed rate |
| Four times the grant | Fails | Not run |
| Instead an own credit of four times the grant, not eight | Fails | Not run |

`a_slow_leader_is_replaced_although_its_bursts_look_like_queues` has that seed.

**Remaining.** A faulty leader can grant over an eighth of what the voters would. By arithmetic, with 31 voters that is 33 KiB for each lane in a round trip, which carries several times the peak load. It can also make certificates late, which lowers the voters' own credit.

**Tests.** In `a_leader_that_grants_the_least_credit_on_idle_links_is_replaced`, 17% commit without the fix. It also requires that a correct leader keeps its view. `a_leader_cannot_limit_many_lanes_to_the_least_credit` has 13 voters.
