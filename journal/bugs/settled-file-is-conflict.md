# The repetition of a settled file was a conflict

**Found by** a model tester of the gateway. An attempt with an earlier deadline had been signed and never ordered.

**Cause.** An entry has no latest time, and took that of the first claim with its transfers.

**Fix.** It belongs to every claim whose deadline had not passed, for which the index stores its time. Accepting any claim would report ACSC to the late
attempt.

**Cost.** 8 bytes for each indexed entry.

**Test.** `settled_file_is_a_retry_after_an_attempt_with_an_earlier_deadline`. It failed on the code before the fix.
