# The scan for old withdrawals restarted after each kill

**Found by** a model tester of the gateway. A new journal that was always interrupted within that scan never paid.

**Cause.** Only the scan of the last 90 days stored its position.

**Fix.** The scan of the days before them stores its range with each page. Withdrawals are never deleted, so the range also serves the scan after a reset of time.

**What stays.** A new journal reads those 373 days before it pays, as documented. A withdrawn message can be due 366 days later, and its retry can have any `CreDtTm`, so nothing in a message shows that no old withdrawal covers it.
A restored backup avoids the scan.

**Cost.** One record for each page.

**Test.** `scan_for_old_withdrawals_resumes_after_a_kill_and_misses_none` kills the gateway after 5 MiB of a longer history. Before the fix, none of 20 starts completed the scan.
