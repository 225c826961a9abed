# A journal from a jump of ledger time paid a withdrawn message

**Found by** a model tester of the gateway. The journal was created while ledger time was a year ahead, and the withdrawal was 119 days old.

**Cause.** Only a journal's first scan read the withdrawals from before the last 90 days, and it counted from the wrong time.

**Fix.** The scan after a reset reads them too.

**Cost.** That scan downloads up to 373 days instead of 90.

**Test.** `journal_from_a_jump_of_ledger_time_reads_old_withdrawals_after_the_reset` fails without the fix.
