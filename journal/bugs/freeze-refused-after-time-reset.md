# A reset of time blocked freezes for days

**Found by** a model tester. After 1,040 motions, ten days of wrong clocks and `reset-time`, `meridel freeze` was refused as expired.

**Cause.** The wrong time had deleted records of motions that expire a week later, and no motion that expires before a deleted one is ordered. A freeze is valid for seconds.

**Fix.** From [version 5](../rules-version-5.md) on, each bank's freezes and unfreezes have their own records and their own minimum expiry.

**Cost.** 48 bytes of state for each of a bank's last 32. A freeze of version 4 needed [a second fix](freeze-of-version-4-executes-again.md). A bank with more than 32 records that expire after the new time still needs a later expiry, which `motion propose` can set. That has a `known_issue_*` test.

**Test.** `after_a_reset_a_new_freeze_passes_and_an_old_one_does_not`, which fails with `separates_own_motions` off, and `a_deleted_freeze_never_executes_again_and_blocks_no_other_bank`.
