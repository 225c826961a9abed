# A new journal refused a message as late, and its lost signature settled

**Found by** reading. `RjctTm` 12:30:00 has passed at 12:00 UTC in Berlin. A replaced journal in UTC had signed the message, and nodes could still order that copy after the final TM01.

**Cause.** A new or restored journal skips the [revocation](similar-refusal-after-restore.md) if no copy can be due. It read the value date in every zone, but the deadline only in its own.

**Fix.** A deadline no longer excludes a lost signature. A margin would have saved little: an offset does not fix the instant, since the zone selects the day, and without a value date the readings are up to 50 hours apart.
The batch's date excludes none either if the earliest time may have selected it.

**Cost.** One entry for the first such refusal on a journal's first day, and 503 instead of TM01 if that is in a halt.

**Test.** `new_journal_in_another_zone_revokes_lost_signatures_before_it_refuses_a_late_message` failed before the fix.
