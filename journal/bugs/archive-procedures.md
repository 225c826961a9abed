# Four failures of the archive

**Found by** model testers of storage and of the operator's tools, with volumes in a private mount namespace. The last was known from reading.

| Symptom | Cause | Fix |
|---|---|---|
| With the volume unmounted, a segment moved to the empty mount point. The node then started neither with the volume nor without it. | The directory was created before every move. | It is created [only on a mount point](#a-volume-that-etcfstab-lacks), and each move requires all earlier segments. |
| A node with a full disk never started by its runbook. | Archiving began after a checkpoint, and the replay failed before one. | A start with little space first moves due segments, until it has room. |
| `restore` failed on the volume on which the node had run, and its partial copy filled that volume. | It wrote every segment to the data directory. | Due segments go to the archive, and a failed copy is removed. |
| A hung archive would stop the node's votes at the first request for an old entry. | The voting thread read it. | Another thread reads. After 100 ms the request gets `unavailable`, and later ones at once until that read ends. |

Requiring the earlier segments alone would not protect the first one. Archiving at every start would make each start depend on the archive's speed.

A model tester of these fixes suspected the first fault below, and showed the others. The first two were new:

| Fault | Correction | Test |
|---|---|---|
| An archive just slower than the timeout gave a catching-up peer only empty responses, each of which sent it to another node. Seen in the simulator only. | A peer repeats the request itself, and answers late. | `a_peer_with_a_slow_archive_answers_late_instead_of_without_entries` |
| A failed copy also removed files that somebody else had put into its directory meanwhile. | It removes only its own names. | `a_failed_backup_removes_only_its_own_files` |
| One damaged page kept a segment on the full disk, and its repair needs a running node. | A newer sealed segment moves instead. If all are damaged, see [the damaged segment](damaged-segment-archived.md). | `a_damaged_segment_stays_on_a_full_disk_until_its_repair_and_a_newer_one_leaves` |
| A node whose archive hung counted as a full copy. | A read that lasts 10 s counts as failed. | `a_hung_archive_fails_only_the_reads_that_need_it` |

A model reviewer noted the following by reading. Each test failed with its fix taken out.

| Fault | Correction | Test |
|---|---|---|
| A repair read and wrote the archive on the voting thread. | With an archive, each step runs on another thread, on a snapshot of the prefix. Retrying after timeouts was rejected: a step can read more than the cache holds, and would never end. | `a_hung_archive_delays_only_the_repair_of_its_segment` |
| So did the reading of the duplicate window after a reset of time. | It has the timeout, and resumes at the entry that it had reached. | `a_reset_of_time_continues_after_each_hang_of_the_archive` |
| At the first start or a restore, a mount point without its volume became the archive. | Nothing is created beneath a mount point of `/etc/fstab` that is not mounted. The last section replaces this rule. | |
| The scrubber repeated one failing read for ever, and found no other damage. | It records the range and goes on. | `a_lasting_read_error_does_not_hide_other_damage_from_the_scrubber` |

**Cost.** A thread start for each read of the archive and each step of a repair, and up to 32 MiB of cached pages.

**Tests** of the first table: the first four in `crates/storage/src/tests/archive.rs`, each of which failed with its fix taken out.
`the_first_step_of_a_repair_in_a_hung_archive_returns_within_2_s` keeps the single attempt and the limit of the test that first showed that fault. Taking the best of ten attempts was tried, and a model reviewer rejected it as weaker.
It now leaves out only the time for which the kernel reports that the thread waited for a processor.

## A reset of time while the archive hangs

A node could not execute without the duplicate window, so it did not vote until its archive answered. It now downloads each entry whose read times out, and verifies it against its own root: single
entries for the search of the window's start, and then the window. Keeping the window out of the archive was rejected: it moves with the wrong time, and a full disk must be relieved.
The cost is up to 7 days of entries from the peers. The tests are `nodes_whose_archives_hang_at_a_reset_get_the_window_from_their_peers`, which failed with the download taken out, and
`a_reset_of_time_completes_with_fetched_entries_while_the_archive_hangs`.
On four real nodes with 300 MB of history, of which two had a hung archive, payments resumed 10 s after the reset; without the fix they had not after 60 s.

## A stop while a move hangs

Closing the store joined the thread of the move, so SIGTERM or a disk error did not end the process. It now waits 10 s at most. This was found by reading, and
`the_store_closes_while_a_move_hangs` failed without the fix.
A model tester showed that a start on a hung archive ignored signals too, and logged nothing. Another thread now opens the store, after a line that names its directories.
`sigterm_stops_a_node_whose_start_hangs` failed without that.

## A volume that `/etc/fstab` lacks

**Problem.** If such a volume was absent at the first start, as with a systemd mount unit, segments moved beneath its mount point. A later mount hid them, and the node no longer started.
A model tester reproduced it with bind mounts. An empty mount point and a new archive look the same, so any guess has a wrong case.

| Option | Result |
|---|---|
| Refuse an archive on the file system of `/` or of the data directory | It refuses valid archives, and misses a mount point on a third volume. |
| Always require the operator to create the node's directory | Safe, but it stops the archiving of every new node that follows the earlier docs. |
| Create it only if `archive_directory` is a mount point, else require the operator (chosen) | Safe, and the usual layout needs no step. The reader of `/etc/fstab` and the file `archive-path` are deleted. |

`statx` alone was not enough. The documented systemd drop-in has `ReadWritePaths=`, which mounts the directory on itself, so every archive would be a mount point.
The parent's listing has the inode of the covered directory, which tells that case apart. A container's bind mount of an empty mount point of its host cannot be detected.

**Tests.** `no_archive_is_created_beneath_a_mount_point_without_its_volume` on the simulated disk, and `crates/cli/tests/cli/archive.rs` with real nodes and mounts.
