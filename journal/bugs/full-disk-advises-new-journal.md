# A full disk came with the advice to discard the journal

**Found by** a model tester of the clients.

**Cause.** Every failure but a lock got the advice for damage, which loses the held payments.

**Fix.** Errors of space, access and I/O name only their cause.

**Cost.** None.

**Test.** `full_disk_gets_no_advice_to_discard_the_journal` fails without the fix.
