# The write-ahead log

All timings come from one shared 32-core virtual machine under other load (virtio disk with a write-back
cache and no FUA, ext4 without a journal). They rank the options; they are not benchmark results.

## Problem

One sync is on the critical path of every block, and 31 or 151 nodes share one disk in tests. The log must
also tell a torn tail from damage: trimming a synced vote lets a node vote twice, and calling a torn tail
damage makes every node lose its data in one power cut.

## How to sync

`measure_sync`, p50 / p99 in ms. Writers start each write together. The 31 x 8 KiB column is the range of six runs
(three for the store); the others are one run each.

| Method | 1 x 8 KiB | 31 x 8 KiB | 1 x 1 MiB | 31 x 128 KiB |
|---|---|---|---|---|
| append, `fdatasync` | 0.99 / 1.7 | 2.5-2.7 / 3.6-5.8 | 2.0 / 3.1 | 4.4 / 6.4 |
| prewritten, `fdatasync` | 0.59 / 1.0 | 1.9-2.0 / 2.8-4.4 | 1.2 / 2.0 | 3.5 / 4.6 |
| prewritten, `O_DIRECT`, `fdatasync` | 0.51 / 1.6 | 1.7-1.9 / 2.8-3.9 | 1.5 / 2.5 | 4.2 / 6.1 |
| prewritten, `O_DIRECT` and `O_DSYNC` | 0.46 / 0.9 | 1.7-2.0 / 2.6-7.6 | 1.3 / 2.6 | 4.8 / 7.4 |
| the store, whole segments prewritten | 0.68 / 1.3 | 2.1-2.2 / **15.7-19.3** | 2.0 / 4.8 | 4.5 / 17.3 |
| the store, prewritten in 64 KiB parts | not run | 2.1-2.2 / 3.6-4.1 | 2.1 / 3.6 | 4.8 / 13.8 |

Prewriting is the gain. Among the prewritten methods the device's flush dominates, and with 31 small writers they are
within noise. `O_DIRECT` with `O_DSYNC` was chosen because it is one system call, was the fastest for one small writer
(a node on its own machine), and leaves no page in the cache that looks clean after a failed sync. It lost about 1 ms with
31 large writers. The store adds about 0.2 ms: two thread wake-ups, one of which belongs to the measurement.

**Wrong guess:** that prewriting 1 MiB in the background is free. All nodes log the same bytes, so all 31 wrote a segment at
the same moment, and the syncs queued behind 31 MiB. This lasts until the first checkpoint recycles segments, which is
much of a short benchmark. Prewriting in step with the log, with a random lookahead for each node, removed it. The
checkpoint threshold and the size of history writes are random, and merges are paced, for the same reason; their gains
were not measured separately. The 31 x 128 KiB case (400 MB/s plus prewriting) still has a tail.

A new store takes 10 ms to create and 14 ms to open, 2 MiB of disk and three threads. 151 idle stores in one process
took 10 MB of memory together.

## Torn or damaged

| Option | Verdict |
|---|---|
| A checksum for each record; an invalid record with none after it is torn | Trims a damaged last record silently. Sectors can also persist out of order, so a valid record after an invalid one proves nothing. |
| A second write that records the synced position | Doubles the syncs if it is waited for, and leaves the last record uncovered if not. |
| **A checksum for each sector, valid from prewriting on, and the previous group's end in each** | Chosen. It costs 3% of the space and no write, and assumes only that sectors are atomic. |

Recovery erases the sectors of a torn group. Otherwise a later group with the same position and length, torn in the
complementary way, would be completed by them.

## Bugs found

| Bug | Found by | Cause |
|---|---|---|
| A failed checkpoint looked durable for a moment | A fault at every operation | The job's token was dropped before the failure was recorded. |
| "the log thread has stopped" hid the real error | The same | A channel closed before the failure was recorded. |
| Archived segments vanished after a kill and a later power loss | Reading the code; then the campaign with 40 seeds, though not with 4 | The parent was synced only by the process that created a directory. |

To check the tests, 17 of the syncs were removed one at a time. Thirteen removals were caught. Two more (after a tree rebuild, and of
the log directory at a start) are caught by checks added for them. The last two are the two directory syncs of one rename into
`damaged/`, of which the simulated file system needs only one. After the last fix, the campaign passed with 100 seeds.
