# A damaged run failed every backup

**Found by** a model tester of the operator's tools, who flipped one bit in the records of a run.

**Cause.** The node reads those records only for a duplicate or a merge, so the damage can stay for days. A backup reads them all, and failed, although the table is derived from the entries.

**Fix.** A backup that meets a damaged or missing run warns, and rebuilds the table in its copy with the code of a start's repair. It still writes nothing to the data directory.
The warning and `doctor --verify-data` name the remedy for the node's own file. Scrubbing the runs was not tried: its only repair stops the node, for damage that no request may ever meet.

**Cost.** Until the node's file is replaced, each backup reads the duplicate window once more, and holds the new table's filters in memory. `restore` still refuses a backup whose own run is damaged.

**Tests.** `a_backup_rebuilds_a_table_with_a_damaged_run` and `an_incremental_backup_with_a_damaged_run_keeps_the_previous_one_intact` failed without the fix.
Two tests had used a damaged run to make a backup fail, and now damage a page of offsets.
