# The gateway answered 202 from data that nobody had synced

**Found by** a model tester, who emulated a power loss. The gateway was killed between a commit's write and its sync. After a restart, a retry and the power
loss, the journal did not open.

**Cause.** SQLite recovered the commit from the page cache. A transaction without changes syncs nothing, yet the commit counter was raised.

**Fix.** A transaction that finds more commits than the counter always writes, which syncs the log. This holds for every transaction, so it also covers a killed
`submit`.

**Cost.** One sync after such a crash.

**Test.** `start_syncs_a_commit_that_its_counter_lacks`. It failed on the code before the fix.
