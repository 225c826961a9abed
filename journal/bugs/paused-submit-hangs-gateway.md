# A paused `submit` hung the gateway

**Found by** a model tester of the gateway. A payment had no answer in 45 s.

**Cause.** The commit counter's lock had no timeout.

**Fix.** It times out like SQLite's, and requests get 503. So does the directory's lock at a start.

**Cost.** A contended lock is polled each millisecond.

**Test.** `gateway_outlasts_a_locked_commit_counter`. It failed on the code before the fix.
