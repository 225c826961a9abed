# On a large ledger, withdrawals refused unrelated batches

**Found by** a model tester. With 1,000 members, 3,000 withdrawals of one bank made the ledger refuse a sixth of its other library batches.

**Cause.** Each bank had an equal share of 65,536 records, here 65 and a filter of 2 kB, even if no other bank had cancelled anything.

**Fix.** From [version 5](../rules-version-5.md) on, a bank uses what others leave free, up to 2,048 records and a filter of 64 kB. A daily sweep returns the capacity of ended date windows, which only a bank's own cancellations dropped before.

**Cost.** The records can take 7 MB of a snapshot instead of 3.5. While 32 other banks each hold 2,048 open records, a bank has only its share, as before.

**Test.** `a_bank_uses_free_capacity_and_keeps_its_share_when_there_is_none` and `the_capacity_of_ended_date_windows_becomes_free`. Both fail with `shares_cancellation_capacity` off.
