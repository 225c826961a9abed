# Views failed without end when the quorum needed a remote minority

**Found by** a model tester, in 0.5.0. Three voters shared a site and a fourth was a round trip of 200 ms away. After one of the three was killed, 145 of 700 batches/s committed,
and 82 views ended in 90 s. With sites 60 ms apart no view failed, but the leader cut each lane's credit to 8 KiB. Without lanes, four near and two remote voters needed no fault.

**Cause.** Two estimates stood for the round trip of the quorum that votes. The timeout and the budgets used the median over all voters, and the credit used the (f + 1)-th greatest, in which a dead voter still counted as near.

**Fix.** One [distance](../../docs/consensus.md#the-distance) replaces both. [The decision](../quorum-distance.md) has the options, their numbers and the cost.

**Tests.** In `scenarios/wide_area.rs`, with the batches/s that committed when each failed on the code of 0.5.0:

| Test | Rate |
|---|---|
| `a_crash_that_makes_the_quorum_remote_ends_no_views`, `a_pause_that_makes_the_quorum_remote_ends_no_views`, `a_remote_minority_that_every_quorum_needs_does_not_shrink_the_budgets` | 101 to 194 of 700 |
| `a_near_voter_that_answers_pings_and_withholds_votes_does_not_count`, `a_near_voter_that_votes_just_before_the_remote_one_does_not_count` | 405 and 485 of 700 |
| `the_credit_does_not_take_a_remote_voter_for_a_queue` | 1,051 of 1,500 |

`voters_that_delay_their_pongs_do_not_lengthen_the_timeout` and `peers/distance/tests.rs` check what liars must not achieve. The drill `remote-minority` runs the crash on real nodes; it was not run without the fix.
