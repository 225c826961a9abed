# A lack of file descriptors was reported as damage

**Found by** a model tester. The advice was to move the journal away, which discards the held payments.

**Cause.** Every failure to open a run was called damage, and the advice was left out only for a list of errors.

**Fix.** Only a missing, short or invalid file gets the advice. No other error of the system does.

**Cost.** None.

**Test.** `full_disk_gets_no_advice_to_discard_the_journal` has EMFILE. Seen to fail with the fix disabled. The tester's script passes with it.
