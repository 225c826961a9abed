# `flag raise` and `recovery apply` exited 1 without an answer

**Found by** a model tester. The request may have taken effect, which is exit code 5.

**Cause.** Both passed the client's error on unchanged.

**Fix.** An unknown result exits 5, with advice. **Cost.** An unreachable node gives 5 too, as for the other commands.

**Test.** `recovery_order_resumes_a_cluster_that_lost_more_than_f_disks`. Seen to fail without the fix.
