# A date in the future was reported as expired

**Found by** a model tester. A file dated three days ahead got TM01 and exit code 4.

**Cause.** `check_times` had one reason for both ends of the date's window.

**Fix.** An early date is DT04, and a date that contradicts the stated times DT01.

**Cost.** `meridel submit` exits with 1 for them, not with 4.

**Test.** `date_in_the_future_is_early_and_not_expired`. Seen to fail with the fix disabled. The tester's script passes with it.
