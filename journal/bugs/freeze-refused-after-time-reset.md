# A reset of time blocked freezes for days

**Found by** a model tester. After 1,040 motions, ten days of wrong clocks and `reset-time`, `meridel freeze` was refused as expired.

**Cause.** The wrong time had deleted records of motions that expire a week later, and no motion that expires before a deleted one is ordered. A freeze is valid for seconds.

**Fix.** From [version 5](../rules-version-5.md) on, each bank's freezes and unfreezes have their own records and their own minimum expiry.

**Cost.** 48 bytes of state for each of a bank's last 32. A freeze of version 4 needed [a second fix](freeze-of-version-4-executes-again.md).

**A later expiry.** A bank with more than 32 records that expire after the new time needs a later expiry, and so does every bank if version 4 has deleted records under the wrong time. Once f + 1 voters refuse it, `meridel freeze` now tries 1, 8 and 31 days.
A refused attempt never executes, since the minimum only rises, and one that executes has its record. If the bank is frozen by another motion meanwhile, the command warns that its own is still valid.

**Open.** No expiry passes if the deleted records expire over 31 days from now. That takes 17 freezes and their ends, on three or more ledger days, under a time that far ahead (`known_issue_seventeen_freezes_under_a_time_over_31_days_ahead_block_the_next`).
A motion shows no time but its expiry, so a bounded state cannot tell a new one from a deleted one. Ranges of deleted expiries would only move the bound. A nonce that names the last reset would end it, but needs a second minimum in the state and a change in every client; it is not built.

**Test.** `after_a_reset_a_new_freeze_passes_and_an_old_one_does_not`, which fails with `separates_own_motions` off, and `a_deleted_freeze_never_executes_again_and_blocks_no_other_bank`. `freeze_passes_after_a_reset_of_a_time_that_has_deleted_earlier_freezes` covers the command, and was seen to fail without the later attempts.
