# A message that 0.3.0 had withdrawn was paid after the upgrade

**Found by** a model tester of the gateway. It had `FrTm` and `RjctTm` 00:00:00, or several times and another zone after the upgrade. Its unchanged retry was paid.
So was that of a payment which an earlier release had accepted and this one withdrew, even with one time.

**Cause.** 0.3.0 stored only the times that were limits. The retry was compared by the times that are limits now, in the current zone or in UTC, and another zone or the new rule for midnight selects others.

**Fix.** A stored window shows whether it has all times of its file. The withdrawal of one that may not also holds its known times, and covers each message with that id, those transfers and that value date which states all of them.
One of 0.1.0, which stored no value date either, covers each such message with its batch date.
Hashing each pair of a message's times would need no new field, but is quadratic, and would also refuse the corrections of new withdrawals. A settled payment is not matched like this, since ACSC must be certain.

**Cost.** If such a payment is withdrawn, a correction that only adds a time gets DS02 too, and needs a new id. Its entry has up to two more times.

**Tests.** `withdrawal_of_an_older_release_covers_the_times_that_it_did_not_store` and `withdrawal_of_a_version_1_payment_covers_the_value_date_that_it_ignored` fail without the fix.
