# Three tests of the archive timed out now and then

**Found** by repeated runs of the storage tests on a loaded machine: 2 of 6 runs failed after 60 s, in `an_archive_directory_that_a_killed_process_created_is_made_durable` and
`archived_segments_serve_reads_and_a_missing_archive_is_refused`. `an_archived_segment_is_repaired_in_the_archive_while_the_store_grows` has the same structure.

**Cause.** Each opening starts the archiver's thread, at nice value 10. A checkpoint that completes while that thread runs starts no second one, and leaves its segments to the next checkpoint.
A node writes further checkpoints. These tests wrote one and then waited for the move, so they failed if the thread was starved until that checkpoint.

**Fix.** The tests wait for the opening's thread first, with `wait_for_archiver`, which exists only in tests. They still require that one checkpoint moves the segments.
On one core with three busy loops, 2 of 6 runs of the three tests failed before, and 0 of 20 after.
