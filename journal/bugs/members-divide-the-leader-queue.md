# Idle members made the leader drop handoffs

**Found by** a model tester, in 0.5.0. Four voters without lanes carried 1,200 batches/s of 100 transfers with a p50 of 11 ms.
With 10,000 registered members that had no node and never paid, p50 was 1.4 to 2.3 s, with over 5,000 refusals and 23 to 27 view changes in 8 s.

**Cause.** The leader kept 64 MiB divided by all members of each sender's handoffs, which was 6.7 kB, and dropped the rest without an answer.
The origin's window, 64 KiB to 2 MiB, did not know of that limit. The same count sized the relay groups, the window after a stall and the limit for staging.

**Fix.** The leader accepts each sender's largest window while its queue is below 32 MiB. Beyond that a voter has a share among the voters, and an observer among
the members with a node. The other three values count the voters, or the connected nodes if those are more, so offline nodes change nothing either.
A relay bounds a group by the registered nodes, which is never less than what the leader counts.

Capping the origin's window at the leader's share was rejected by arithmetic: with 1,000 voters it would hold the busiest bank to 67 kB in each commit.

**Cost.** The small batches at a flooded leader can reach 160 MiB instead of 64. Above 32 voters, a queue of over 32 MiB still drops what exceeds a share.

**Tests.** `wide_area::idle_members_do_not_make_the_leader_drop_handoffs` has 500 members without a node, 500 with an offline one, and 1,000 batches/s.
It failed without the fix: 112 batches committed in the fourth second, against 964, and the longest wait was 7.4 s, against 0.7.
`a_leader_takes_a_whole_window_of_each_sender_until_its_queue_is_half_full` checks the bound.
