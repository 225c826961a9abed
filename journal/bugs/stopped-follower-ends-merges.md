# A stopped follower ended all merges, and then lookups

**Found by** a model tester of the index. With `index --follow` under SIGSTOP, the gateway had 384 segments after 77 s, and readers ran out of file descriptors.

**Cause.** The first process to write keeps the merge lock for life, and nobody merged without it.

**Fix.** At 64 segments, any process merges among the newest 32. Segments may overlap, so that is safe beside a holder that resumes.

**Rejected.** Holding the lock only during a merge fails in the same way if the process stops in one, and makes commands do a gateway's long merges.

**Test.** `stopped_holder_of_the_merge_lock_leaves_the_segment_count_bounded` failed before the fix.
