# History and the duplicate table on disk

All timings come from one shared 32-core virtual machine, at the load average shown. "Without page cache" means the
guest's; the host may have cached the blocks.

## Problem

At most 64 bytes per transfer. A restart in 2 s, 512 MB of memory and an old receipt in 20 ms, none growing with history.
A duplicate lookup, nearly always a miss, in about a microsecond. An exact state at the checkpoint after any crash.

## History

An entry of 10 transfers with UETRs encodes to 557 bytes. All Merkle levels would add 64 and miss the target; levels from 4 up add 4.
Lower levels cost hashing up to 15 neighbours, so entries above 4 KiB carry their leaf hash: otherwise a receipt beside
10,000-transfer batches would hash up to 27 MB. The paths of the last 32,768 leaves are in memory (2 MiB). The target is met without
compression, so none was tried.

Checksums are on pages and not on entries, so entries, offsets, tree and links share one implementation. The partial last page
lives in the manifest, so no write can tear a block that a checkpoint covers.

`measure_history`, with a full log at the restart:

| Entries | Batches/s in ledger time | Load | Bytes per transfer | Restart | Memory, restart / build | Receipt without page cache: p50, p99, max of 1,000 | Miss |
|---|---|---|---|---|---|---|---|
| 3 GB | 20 | 4 | 62.1 | 0.10 s | 67 / 55 MB | 1.4, 2.3, 4.8 ms | 0.6 us |
| 3 GB, 3 runs | 20 | 45-69 | 62.1-63.6 | 0.13-0.18 s | 62-68 / 62-96 MB | 1.7, 7.8-10.9, 21-38 ms | 0.9-1.1 us |
| 30 GB | 20 | 7 | 58.1 | 0.20 s | 80 / 214 MB | 2.0, 4.6, 19 ms | 1.0 us |
| 30 GB | 2,000 | 12-45 | **64.2** | 0.51 s | 122 / 165 MB | 2.3, 8.7, 19 ms | **4.6 us** |
| 3 GB, no filter in memory | 20 | 67 | 64.1 | 0.11 s | 49 / 44 MB | 2.5, 9.5, 13 ms | 19 us |

The history is 56.96 bytes per transfer in each. The rest is the log and the duplicate table, which needs 4.7 bytes for each live transfer
and holds a merge's inputs and output until the next checkpoint: the builder appends 60,000 to 270,000 entries/s, so merges were
unfinished when it stopped. The fourth row has 54 million live records. The restart excludes the replica's replay of the log.

Extrapolated, not measured: 4 TB is 15,000 files to list and 7 more tree levels for each receipt, so about 3 ms.
The times of a rebuild, a backup and a verification were not measured at these sizes.

## Duplicate table

5.4 million random 16-byte keys, each looked up and then inserted. Own runs and fjall 3.1.14 ran alternately, twice each, at load 57-69.
fjall had a 128 MiB cache and no journal syncs. The own figures include appending the entries and writing checkpoints.

| | Own runs | fjall, filters pinned, unpartitioned, 16 bits | fjall, default keyspace |
|---|---|---|---|
| 100 lookups and inserts: p50 | 0.11-0.12 ms | 0.67-0.71 ms | did not finish in 150 s or in 200 s |
| The same: max | 6-9 ms | 585-784 ms | |
| Miss | 0.9 us | 6.8-9.6 us | |
| Peak memory | 63 MB | 250 MB | |
| Reopen | 0.17-0.18 s | 2.5-4.6 s | |

fjall was tuned no further, and the cause of its slow default was not examined. Besides the figures, a library keeps its own log and
would have to be rolled back to the checkpoint, whereas immutable runs named by the manifest are exact by construction.

Keys are hashes, so the top bits select a bucket and a run needs no index. A bank could search for ids that share a bucket, so each
store multiplies keys by its own random odd number. Each run costs one cache line for a miss. A run is merged once the newer ones together are twice
its size, which left 6 to 17 files.

**Miss:** a microsecond with bounded memory does not extend to a billion keys. Their filters are 2.4 GB, and even 1% false positives
would need 1 GB. Runs above a quarter of `filter_memory_bytes` cost one `pread` each, about 1.5 us here from the page cache. With about
eight such runs at 1.2 billion keys that suggests 12 us, or 2.4% of a core at 2,000 batches/s; this size was not run. Mapping the filters
would avoid the system call, but needs unsafe code and turns a read error into `SIGBUS`.

## Repair

The checkpoint is opaque to the store and matches only its own history length, so the history cannot be cut at a damaged page. At first one
such page cost the whole local history: 44 hours of fetching at 4 TB, and twice the space.

| Option | Verdict |
|---|---|
| An operator copies the segment from a member | It works, since sealed segments are deterministic. But a supervisor restarts the node, and so discards the history, before anyone can. |
| A peer message for raw pages | Rejected: no certificate covers a page, and the last segment differs between nodes. |
| The damaged entries become the store's gap | Chosen. The replica already fills a gap against the local tree, so it needed one guard and no message. |

The gap ends at a multiple of 16, where the stored tree gives the root without reading an entry. Its cost is that the node serves nothing before the gap until
it is filled. The node still stops once, because every read of the replica treats an error as fatal. The archiver pauses meanwhile: it verifies what
it copies, and would stop the node again.

## Endurance

`benchmarks/targets --runs 1 --endurance-voters 4 --endurance-gb 4 18` chose 133 s, at a load average near 17. By minute, the median second's p99 was
22, 13 and 13 ms, the worst second's 461, 32 and 17 ms, and memory 59, 53 and 51 MB. The disk grew by 63.2 bytes a transfer.
