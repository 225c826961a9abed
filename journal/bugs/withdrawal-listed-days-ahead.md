# The payment list dated a withdrawal six days ahead

**Found by** a model tester of payments. It was listed after later results, and since tomorrow.

**Cause.** The report's time was raised to keep it, as the only record of the withdrawal.

**Fix.** That is [a record of its own](withdrawal-forgotten.md) now, so the report has its true time.

**Cost.** None.

**Test.** `withdrawal_is_listed_at_its_own_time`. It failed on the code before the fix.
