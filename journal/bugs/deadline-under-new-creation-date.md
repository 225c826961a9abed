# A new journal took a retry with a deadline for a conflict

**Found by** a model tester of the gateway. The message had UETRs and `XpryDtTm`, and the retry a new `CreDtTm`.

**Cause.** The entry has no deadline, and the digest of the stated times covered the batch's date.

**Fix.** The digest covers no date. Dates must agree only if the window starts on the day of `CreDtTm`.

**Cost.** None.

**Test.** `new_journal_recognizes_a_deadline_under_a_new_creation_date` fails without the fix.
