# A gateway refused its journal after a power loss

**Found by** a model tester, once, on ext4 with `data=writeback`: "it holds 31024 of 31025 commits". That run was not kept, so the cause below is one that gives this symptom.

**Cause.** A gateway truncates SQLite's write-ahead log each minute, and the last command that closes a journal deletes it. The database has every commit by then, but the freeing is not synced.
In that mode, ext4 gives the blocks to other files at once. A power loss then brings the log back, with foreign data in some blocks. SQLite takes the first of them for the log's end, and lays the commits before it
over the newer database. The commit counter noticed, so no answer was wrong, but the gateway did not start, and its advice discards the held payments.

**Shown** with the unchanged programs, and the gateway's state directory on a loop device: five payments, the wait for the truncation, two small files written back with `sync_file_range`, and `EXT4_IOC_SHUTDOWN`.

| Program | Mount | Blocks of the log used again | Restart |
|---|---|---|---|
| 3cda72f7 | `data=writeback` | 20 of 81 | "it holds 17 of 42 commits" |
| 3cda72f7 | `data=ordered` | None | It pays |
| With the fix | `data=writeback` | 20 of 81 | It pays |

70 power losses under load, with no truncation before them, lost no commit.

**Fix.** Before the blocks are freed, the log starts over with one frame that changes nothing. SQLite syncs its new header, whose salt invalidates the old frames. A sync after the truncation would only have shortened the interval.

**Cost.** About three more syncs each minute, and at the end of a command without a gateway.

A second model tester found that `gateway backup` deleted the log of a killed gateway in the same way. It now leaves that log.

SQLite also deleted a valid log if the last process ended with an error of the journal, or if another connection had prevented the new start. Every connection now has `SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE`, and clears it only after the log has started over.
The log then stays until the next process ends cleanly.

**Tests.** `log_that_returns_damaged_after_its_truncation_loses_no_commit` and `log_that_returns_damaged_after_a_command_has_deleted_it_loses_no_commit` damage each block in turn. Without the fix they fail with "2 of 11" and "11 of 12 commits". `backup_keeps_the_log_of_a_killed_gateway` covers the backup, and `process_that_ends_with_an_error_keeps_the_log`, which was seen to fail without the setting, the errors.
