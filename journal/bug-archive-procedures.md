# Four failures of the archive

**Found by** model testers of storage and of the operator's tools, with volumes in a private mount namespace. The last was known from reading.

| Symptom | Cause | Fix |
|---|---|---|
| With the volume unmounted, a segment moved to the empty mount point. The node then started neither with the volume nor without it. | The directory was created before every move. | It is created once, which the file `archive-path` records, and each move requires all earlier segments. |
| A node with a full disk never started by its runbook. | Archiving began after a checkpoint, and the replay failed before one. | A start with little space first moves due segments, until it has room. |
| `restore` failed on the volume on which the node had run, and its partial copy filled that volume. | It wrote every segment to the data directory. | Due segments go to the archive, and a failed copy is removed. |
| A hung archive would stop the node's votes at the first request for an old entry. | The voting thread read it. | Another thread reads. After 100 ms the request gets `unavailable`, and later ones at once until that read ends. |

Requiring the earlier segments alone would not protect the first one. Archiving at every start would make each start depend on the archive's speed.

A model tester of these fixes suspected the first fault below, and showed the others. The first two were new:

| Fault | Correction | Test |
|---|---|---|
| An archive just slower than the timeout gave a catching-up peer only empty responses, each of which sent it to another node. Seen in the simulator only. | A peer repeats the request itself, and answers late. | `a_peer_with_a_slow_archive_answers_late_instead_of_without_entries` |
| A failed copy also removed files that somebody else had put into its directory meanwhile. | It removes only its own names. | `a_failed_backup_removes_only_its_own_files` |
| One damaged page kept a segment on the full disk, and its repair needs a running node. | That segment moves as it is, and is repaired in the archive. | `a_damaged_segment_leaves_a_full_disk_too_and_is_repaired_in_the_archive` |
| A node whose archive hung counted as a full copy. | A read that lasts 10 s counts as failed. | `a_hung_archive_fails_only_the_reads_that_need_it` |

**Still true.** A volume that is not mounted at the very first start, or during a restore, looks like a new archive. A repair of an archived segment, and the
reading of the duplicate window after a reset, wait for the archive. To end that, the repair would have to leave the voting thread, with its writes;
`known_issue_a_hung_archive_blocks_the_repair_of_its_segment` shows it.

**Cost.** A thread start for each read of the archive, and up to 32 MiB of cached pages.

**Tests.** The four in `crates/storage/src/tests/archive.rs`, each of which failed with its fix taken out.
