# An index with segments of two foundings answered wrongly

**Found by** a model tester of the operator's tools.

**How it showed.** The ledger was founded again with the same genesis, and a saved index of the earlier one was copied into the new index. A fresh lookup of a settled batch was empty and complete,
the feed and a statement had the old credits, and `index --verify` passed.

**Cause.** Segments were chained by position, and only the last one's root was compared with the ledger.

**Fix.** Every segment, also of earlier releases, already holds the time of entry 0, which differs between foundings. A snapshot takes only segments that agree with its first one, in Rust and in Python,
and Rust deletes the others. So a merge combines no two foundings either. If the first segment is the old one, the comparison with the ledger fails and names the directory.
`index --verify` also compares each segment's root with a certified page.

**Elsewhere.** A running process reused an open segment for any file of that name. After the index was deleted and built again by another process, it chained its old segments with new ones, without any copy.
It now opens a file again if its inode or modification time has changed.

**Cost.** One `stat` for each segment and listing. `--verify` reads one entry for each segment. The format is unchanged.

**Tests.** In crates/index/tests/index/other_histories.rs, the three tests with `earlier_founding` in their name failed without the fix, and so did python/tests/test_index_files.py.

**Open.** Two histories that share entry 0, as after every node was reverted to a copy of its disk, have the same founding. Only `--verify` finds a copied segment of the other one, and only until it is merged.
Neighbours can overlap, so no local comparison of roots exists, and asking a node before each use and merge would make both depend on the network. That was not tried.
`known_issue_a_segment_of_a_fork_hides_entries` shows it.
