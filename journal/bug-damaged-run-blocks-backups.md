# A damaged run failed every backup, and no remedy was named

**Found by** a model tester of the operator's tools, who flipped one bit in the records of a run.

**Cause.** The node reads those records only for a duplicate or a merge. The documented `audit --node` reads only entries, and a start only filters.

**Fix.** The errors of `backup` and `doctor --verify-data`, and the docs, name the remedy: a start rebuilds the table if the file is missing. `restore` prints the same text, so it excepts a backup's files. Those commands promise to write nothing to the data directory,
so they leave no marker. Scrubbing the runs was not tried: its only repair stops the node, for damage that no request may ever meet.

No promise is broken, so this is no known issue. Damage is promised to be found at a start or when it is read, and the node does not read these records until it needs them. Then it stops, and repairs them.
A backup must verify its checksums, and so must fail. The tester's script, which expects a repair without an operator, still fails.

**Test.** `a_backup_that_meets_a_damaged_run_names_a_remedy_that_works` failed without the fix.
