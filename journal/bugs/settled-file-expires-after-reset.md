# A file from while ledger time was ahead was reported as expired

**Found by** a model tester. After the reset, and 110 days later, its retry exited 4.

**Cause.** The search by time finds one range of positions, but a period can occur once more before each reset.

**Fix.** The search for an old date window, and a new journal's first scan, also read those earlier ranges.

**Cost.** Two bisections for each such reset.

**Test.** `payment_from_while_ledger_time_was_ahead_is_found_after_the_reset`. It failed on the code before the fix.
