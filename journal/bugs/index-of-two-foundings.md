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

## A segment of a fork

**How it showed.** Two histories that share entry 0, as after every node was reverted to a copy of its disk, have the same founding time. A copied segment of the other one gave a wrong feed,
statement and complete lookup. The founding time was a proxy for the real condition, that the segments form one Merkle tree.

| Option | Result |
|---|---|
| Ask a node about each segment before each use and merge | Stale queries and merges would depend on the network |
| Store every leaf hash, so that overlapping segments can be compared | 32 bytes for each entry on disk, about twice the records of a batch with one transfer |
| Store the start root, and chain only adjacent segments whose roots agree | Chosen: 32 bytes for each segment. The founding time is gone. |

**What adjacency needed.** Writers used to overlap freely. A writer now reloads before it writes, and starts at the end of the stored chain: a part in memory keeps its leaf hashes, so it can
show that it continues a segment that ends inside it. A page that fills a gap is cut where the next segment starts. Obsolete files are those that the chain has passed, not those whose name
another name contains: a fork's longer name would otherwise delete the range that was just fetched again.

**Elsewhere.** A fresh query skipped the comparison of roots if the chain had become longer than its read, which also happens when a filled gap joins a longer fork.
It now makes a second read, unless this process has itself appended the last page.

**A waiting feed.** `wait_for_movements` asked a node about the index only at its start, so a model tester's segment that joined during the wait was returned as a credit. Each page is now read
from a snapshot that ends with a page which this process has verified, or that a node confirms. A gateway's own pages therefore cost no further request. Python checks the index in each query.

**Repair.** A contradicted index had to be deleted by hand. Now a fresh read decides which segments go, since a single node's page may itself be of the other history. The call that found the
contradiction still fails, because a ledger that has lost entries is an incident.

**Format.** A segment of version 1 may already be a merge of two forks, which no root shows, so it is not converted. The index is built again (29 s for 20 million transfers, as measured for version 1).

**Temporary files.** One was deleted when its modification time was 10 minutes before the process's clock. So a clock step, a paused writer or a file server with a slow clock could delete
a file that was being written, and fail that flush or merge. No answer was wrong. A writer now holds a lock, and no clock is read.

**Tests.** `segment_of_a_fork_hides_no_entry_and_is_replaced` was the known issue's test. The others are beside it, and in crates/index/tests/index/faults.rs.
