# One unusable file stopped the index

**Found by** a model tester of the libraries, on real processes. All three gave errors, and none a wrong answer.

| Symptom | Cause | Fix |
|---|---|---|
| After root had run `meridel statement`, the gateway's lookups failed for good, and Python raised `PermissionError`. | Root's segment had mode 600, and one failed opening ended the whole reload. | Segments have mode 644 in their private directory. One that the user may not open counts as damaged. |
| With a damaged segment on a read-only file system, every feed failed. | The failed deletion ended the reload. | The segment is left out, and each reload tries to delete it. |
| With a full disk, the feed and statements failed with `allow_stale`. | Only fresh queries fell back to the nodes. | Both do. Answering from the index as it is would hide every later payment. |

**Tests.** `segment_of_another_user_stops_no_index`, `damaged_segment_that_cannot_be_deleted_stops_no_feed`, `stale_feed_and_statement_use_the_nodes_once_the_index_cannot_grow` and Python's
`test_answers_are_equal_with_a_current_a_lagging_a_damaged_and_no_index` failed without the fixes.

A model tester of this fix noted that an undeletable segment still failed every flush if another contained it, and had those that it contained deleted. It now does neither.
`undeletable_segment_neither_fails_a_flush_nor_replaces_other_segments` failed without that.
