# Four failures of the archive

**Found by** model testers of storage and of the operator's tools, with volumes in a private mount namespace. The last was known from reading.

| Symptom | Cause | Fix |
|---|---|---|
| With the volume unmounted, a segment moved to the empty mount point. The node then started neither with the volume nor without it. | The directory was created before every move. | It is created once, which the file `archive-path` records, and each move requires all earlier segments. |
| A node with a full disk never started by its runbook. | Archiving began after a checkpoint, and the replay failed before one. | A start with little space first moves due segments, until it has room. |
| `restore` failed on the volume on which the node had run, and its partial copy filled that volume. | It wrote every segment to the data directory. | Due segments go to the archive, and a failed copy is removed. |
| A hung archive would stop the node's votes at the first request for an old entry. | The voting thread read it. | Another thread reads. After 100 ms the request gets `unavailable`, and later ones at once until that read ends. |

Requiring the earlier segments alone would not protect the first one. Archiving at every start would make each start depend on the archive's speed.

The timeout makes a read fail that no repair follows, so two callers needed care: the restore after a reset of time repeats its search, and a peer that cannot build
a snapshot in time sends nothing instead of pages, with which the requester would replay the whole history.

**Still true.** A volume that is not mounted at the very first start, or during a restore, looks like a new archive. A repair of an archived segment, and the
reading of the duplicate window after a reset, wait for the archive. To end that, the repair would have to leave the voting thread, with its writes;
`known_issue_a_hung_archive_blocks_the_repair_of_its_segment` shows it.

**Cost.** A thread start for each read of the archive, and up to 32 MiB of cached pages.

**Tests.** The four in `crates/storage/src/tests/archive.rs`, each of which failed with its fix taken out.
