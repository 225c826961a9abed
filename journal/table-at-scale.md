# The duplicate table at a million transfers a second

## Problem

- The filters had 512 MiB, which last 175 s at that rate. Beyond them the rate halved, and the only warning came then.
- All nodes append the same records, so they merged at the same moment. Each merge wrote up to 190 MB/s, whatever the log's syncs took.
- Each new key was probed in every run, at 1.2 cache misses each, and each record was written 2.6 times within the first 60 million.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Filter memory | Half of the machine or of the process's cgroup, from `sysinfo` | The root cgroup's limit alone, which misses systemd's `MemoryMax` |
| Jitter | The size of a group, drawn from one octave at each start. Every later merge is a multiple of it. | A draw for each group, which averages out; a random delay, which is small against a long merge |
| Pace | One rate for all merges: times 0.7 for a slow sync, plus 0.5 MB/s for any other. Waiting groups raise its floor. | A floor from the rate of inserts, which is above the ceiling just where the syncs suffer |
| Cache misses | A summary in huge pages that outlasts merges, and grows fourfold | Interleaved filters: 2.8 misses for four runs instead of 4.9, by calculation |
| Writes | Groups of 32 to 64 runs instead of 16 | Merging four runs at a time: cascaded merges of two already cost only a third more. Merging only filters: a new file format. |

The merge's thread now loads its output's filter, and another closes deleted files. Both ran on the thread that writes the history.

## Measurements

`measure_uetrs DIRECTORY --millions 60 --transfers-per-second 2000000`, three alternating pairs on a shared machine:

| For each transfer | Before | After |
|---|---|---|
| Lookup, ns | 231, 233, 224 | 144, 132, 139 |
| Other threads, ns | 254, 244, 267 | 257, 227, 226 |
| Bytes written | 73, 73, 78 | 56, 57, 57 |
| p99 of a block of 1,000, us | 500, 576, 516 | 920, 404, 407 |
| The longest block, ms | 4, 55, 8 | 45, 94, 7 |
| Peak memory, MB | 302, 338, 285 | 505, 526, 492 |
| A lookup right after a start, ns | 548, 753, 1,001 | 1,731, 1,276, 1,388 |

The summary and the groups went in together. By construction the first gives the lookups and the memory, and the second the bytes and the slower start.
The first run had its page faults and cache misses under the summary's write lock, which doubled p99. Both now happen before it.

**Not measured:** what the jitter and the pace gain in sync time. The shared disk's syncs varied from 2 to 190 ms without them.
The figures for 740 million payments a day in docs/storage.md are calculated.

## What is left

A summary is only in memory, so runs from before a start are probed one by one. A week of 5 billion records leaves about eight of them.
