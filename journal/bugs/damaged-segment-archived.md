# A full disk deleted a segment that had failed its verification

**Found by** a model reviewer, who compared the docs with those of 0.3.0. They promise that a segment is verified before its local file is deleted.

**Cause.** The [fix for a full disk](archive-procedures.md) moved a damaged segment if under 200 MiB were free, and only compared the copy with the bytes that it had read.
A read error that passes would so have become permanent.

**Fix.** A damaged segment stays. A start that is low on space deletes it only if the archive has a copy whose checksums all match, after it has synced that.
The copy must also equal every intact local page. A model tester noted that another ledger's segment has valid checksums too, and the test showed it.

**Cost.** A node whose disk is full, and whose local sealed segments are all damaged, needs one step more: room, or an intact copy of one segment in the archive. The log and the runbook say so.

**Test.** `a_damaged_segment_leaves_a_full_disk_only_once_the_archive_has_an_intact_copy` failed with the earlier code. It replaces the test of the removed move, and also cuts the power at every operation.
