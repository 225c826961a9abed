# Peers ignored the statuses of a voter that had stopped lying

**Found** by a model tester of the core, and repeated by another on real processes. One of seven voters sent extreme values and then behaved correctly. With two others cut off, batches stalled for 49 s, unless it had reconnected.

**Cause.** A node drops a status whose time is older than that of an earlier one on the connection. One time far ahead thus hid all later statuses, and with them that voter's acknowledgments of lane data. A quorum that needed it committed only inline work, about 4 batches a second.

**Fix.** A status is dropped only if it is up to 3 s older. Beyond that the earlier time was false, and the node forgets its least delay too.

**Limits.** A time that was up to 3 s ahead hides statuses for that long, and then looks like a queue on that one path. Every decision on queues uses a median. A liar gains nothing, since it can state any time.

**Tests.** `a_voter_that_has_stopped_lying_completes_a_quorum_without_a_new_connection` left 114 of 401 batches unanswered without the fix. Its liar falsifies every message but votes and blocks, and 40 seeds of it showed no other lasting effect. `a_false_time_hides_later_statuses_only_within_the_reordering_limit` has the boundary. I did not repeat the case on real processes.
