# A held payment stayed held after a short reset of time

**Found by** a model tester of late payments. A payment whose date window a wrong ledger time had closed was not paid after a reset by up to two days, and was refused a day later.

**Cause.** The end of its hold was in the wrong time. The gateway inferred a reset only from a hold that ended over two days later.

**Fix.** Any decrease of ledger time between two rounds makes it check all held payments again.

**Test.** `a_reset_by_one_day_releases_the_payment_that_it_reopens` failed before the fix.
