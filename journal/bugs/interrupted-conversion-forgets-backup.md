# An interrupted first start forgot that the journal was a backup

**Found by** a new test that interrupts each release's conversion at every sync, and at its writes. On a full disk, the start of a backup advised to move the journal away.

**Cause.** The journal switched to WAL mode first, and an error of that switch was dropped. Worse, a backup of 0.3.0 is known only by its mode. After a kill or a full disk during its conversion, the next start took it for a live journal,
and so could refuse a payment that a lost signature then paid.

**Fix.** The mode changes after the opening transaction has committed, and the statement runs to its end.

**Tests.** `backup_is_still_known_as_one_after_a_failed_opening`, `backups_convert_through_kills_and_full_disks` and `journals_convert_through_kills_and_full_disks`.
