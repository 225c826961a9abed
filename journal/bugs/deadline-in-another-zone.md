# A new journal refused a message as late, and its lost signature settled

**Found by** reading. `RjctTm` 12:30:00 has passed at 12:00 UTC in Berlin. A replaced journal in UTC had signed the message, and nodes could still order that copy after the final TM01.

**Cause.** A new or restored journal skips the [revocation](similar-refusal-after-restore.md) if no copy can be due. It read the value date in every zone, but the deadline only in its own.

**Fix.** The parser also reads the times at UTC-12, where every deadline is last. An offset in the file does not fix the instant, since the zone selects the day.
Without a value date the zone also selects the day of `CreDtTm`, so it reads them in the zone whose day has just begun then too. The batch's date excludes nothing if the earliest time may have selected it.

The first version ignored every deadline. A new journal then refused no late file in a halt, and `file_that_submit_refuses_as_late_in_a_halt_leaves_its_id_free` failed.

**Test.** `new_journal_in_another_zone_revokes_lost_signatures_before_it_refuses_a_late_message` failed before the fix.
