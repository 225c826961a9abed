# Copies that were reported as complete, and were not

**Found by** model testers of storage and of the operator's tools, on real nodes.

| Symptom | Cause | Fix |
|---|---|---|
| `backup` exited with 0 on an emptied node, and during a state sync. A job that keeps the newest backups would have dropped the good ones. | It looked for a gap in the manifest only. The data loss mark is in the opaque checkpoint, and a new snapshot only in the log. | The replica decodes both (`Recovered::find_copy_defect`). |
| A voter with a mark counted in `full_copy_count`. | The health report had a weaker rule of its own. | Readiness, the report and the backup share `find_copy_defect`. |
| After one flipped bit in a backup, every later incremental one exited with 0, and none could be restored. | Only the last page of a linked segment was read. | Every page is. `--verify-previous` is still accepted. |
| Three nodes with the same damaged page stayed ready. The fourth disk was replaced, and a saved batch was gone. | Nothing read old pages. | The scrubber reads them in a cycle, past the page cache. |

`has_lost_data` in the manifest could not serve: each checkpoint clears it, and each backup sets it. Failing on any snapshot in the log would have refused the backup of a
node that is complete and idle, so the check counts the entries after it. The node now syncs its log when it has caught up, and the commands wait up to 2 s for that.

`doctor --verify-data` could have marked the damage that it finds, but it promises to change nothing, and it runs only when somebody thinks of it.

**The reverse** was found by another model tester: a verification or backup that spanned the deletion of the suffix called an intact store damaged. The snapshot now opens those files at once, as it does the runs.

**Cost.** The scrubber reads 2 MiB/s, and more above 1.2 TB. Damage can still go unnoticed for one cycle. An incremental backup reads all of the previous one: 0.5 s for 4.7 GB with a warm cache, by the earlier measurement.

**Tests.** `backup_fails_on_an_emptied_node_and_on_a_gap_that_only_the_log_holds` and `a_voter_with_a_data_loss_mark_counts_as_no_full_copy` failed before the fix.
`an_incremental_backup_replaces_damaged_files_of_the_previous_one`, the two tests in `tests/scrubber.rs` and `a_verification_survives_the_deletion_of_the_suffix` failed with their fixes taken out.

A model tester of this fix found one more trigger: a new bank's node that has fetched nothing has no mark either. Files without a checkpoint or a record are now never a full copy.
`backup_fails_until_a_new_node_has_joined_the_ledger` failed before that. The files cannot tell how far a node lags, so a backup is still only as recent as its node.

Before an upgrade, the new `backup` also rejects a member without a vote whose disk 0.1.0 has refilled. That is no false alarm: on real nodes, 0.1.0 still held the data loss mark, and its own `doctor` failed too.
