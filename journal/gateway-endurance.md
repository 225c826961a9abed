# A gateway under a lasting load

## Problem

One run of [5 million payments](gateway-store.md#result) fell to between 5,000 and 8,400 a second for four minutes, from 2.2 million on. The suspects were the journal's first merge of 64 memtables, and the submitter's round,
which reads the ledger, scans the history and only then renews the read on which it signs.

**That run's trigger was not found: the dip does not follow from the size.** The unchanged code passed 2.2 million at 13,000 a second. It has the same dip whenever its disk or its cores are slow, and the changes below reduce that.

## Where the time goes

Commit 3cda72f7 with timers around each operation of the journal, offered 10,000 a second, on a machine with a load average of 60 to 200. Compilers took the gateway's cores for the first 200 s, and then it caught up.
Each row is 10 s. Times of the journal's thread are wall time for each payment; a commit has two syncs.

| From s | Million | A second; its worst | Thread running; runnable, % | Admit, check, result, scan, commit, us | Wait in its queue, ms | Syncs of a commit, ms | Round; its scan, ms | Runs |
|---|---|---|---|---|---|---|---|---|
| 20 | 0.18 | 6,294; 4,853 | 38; 48 | 38, 25, 29, 9, 25 | 48 | 3.3 | 666; 572 | 6 |
| 110 | 0.97 | 13,358; 11,743 | 84; 9 | 24, 16, 13, 6, 11 | 30 | 1.2 | 554; 511 | 7 |
| 200 | 1.78 | 15,531; 14,044 | 92; 2 | 20, 15, 12, 5, 9 | 26 | 0.9 | 508; 451 | 9 |
| 230 | 2.18 | 12,950; 11,948 | 90; 3 | 25, 19, 14, 5, 10 | 33 | 1.2 | 534; 473 | 12 |
| 280 | 2.81 | 10,686; 8,699 | 88; 3 | 30, 23, 16, 6, 12 | 35 | 1.8 | 500; 431 | 14 |
| 340, no backlog | 3.50 | 9,975; 9,832 | 81; 3 | 24, 24, 13, 3, 14 | 0.7 | 0.6 | 37; 31 | 15 |

- **The journal's large merge is not the trigger.** It comes every 0.7 million payments, and takes 3 to 5 s on a thread of its own.
- **The scan is an amplifier.** A page has 728 payments, and each waited in the queue and for its syncs. Under a backlog the scan so ran barely faster than the payments. A read is valid for 1 s from its start, and the next one
  only from the end of its round. So with rounds above 0.5 s, signing pauses in each.
- **The journal's one thread is the limit,** at 60 to 87 us for each payment, which rises with the number of runs. Its profile is flat: the filters have 17%, the memtables 21%, SQLite 11%, compression 6%.

## Changes

| Change | Its own effect | Cost |
|---|---|---|
| A scan queues 16 pages before it waits for a sync. A page runs only if the earlier ones have, since a lock timeout drops the queue. | Offered 22,000 a second: rounds of 248 instead of 632 ms, and 14,400 to 16,900 a second instead of 12,300 (one run). | 16 pages of memory |
| A search visits only the runs that have its table, and a cache holds the hashes that every filter has rejected. | 16,400 and 16,800 a second against 14,400 and 14,900, in two noisy pairs. The thread's time fell by 3 to 9%. | 1.5 MiB |
| [A fast chain stays at its node](bugs/fast-chain-splits-between-nodes.md). | No `predecessor_missing` in 4.7 million payments under overload, against six episodes in 4 million. It still occurs when the nodes get no cores. | See there |
| After a large group, the next commit waits for 3 ms. Each writes about 30 kB beside its changes. | On a quiet machine, 5.4 kB for each payment in a short run, instead of 6.2 to 6.8. In a long run on the shared one, 6.5 instead of 7.5. | p50 15 ms instead of 13 |
| The history index syncs a merge every 4 MiB. It wrote 560 MB unsynced at 3.1 million payments. | Not measured by itself. One of the runs below stalled 6 s after that merge; the others passed it. | |
| Past 512 MiB of filters, about 20 million payments, a search reads 512 bytes of a page instead of 16 kB. Small filters keep 160 MiB of the limit. | With the limit at 0, on busy cores: 3,900 and 6,300 a second against 4,300 and 3,900. **That shows no clear gain.** | Large filters leave memory earlier |

With 15 ms added to each of the gateway's syncs, 3cda72f7 had 6,948 a second in the median second and 4,983 in the last tenth, with rounds of 700 ms. With the first three changes it had 9,679 and 10,110 (one run each).
The same code, offered 18,000 a second, had 12,679 to 15,312 in every 20 s up to 4.7 million payments, with rounds of 215 to 283 ms.

**What did not help.** A longer purge delay of the allocator changed nothing. On a quiet machine, a new gateway's highest rate is as before: 11,548, 13,958 and 13,750 a second, against 13,910, 14,034 and 13,096 with 0.5.0.
One filter over all keys that a process has written was not built, since it gains nothing after a restart.

## Result

`benchmarks/gateway endurance --duration-s 505`, in this order, with the gateway on 8 cores of the shared machine. The runs of 0.5.0 were stopped after 3.3 million payments, without a check.
The others had no violation. The last column is the share of the time for which the journal's thread waited for a core.

| Program | Minutes, payments a second | Worst 60 s | kB each | MiB | Waited, % |
|---|---|---|---|---|---|
| Without the commit interval and the index's syncs | 9,956 to 10,026 | 9,833 | 7.5 | 709 | 3 |
| 0.5.0 | 9,979 to 10,004 | 9,976 | 7.5 | 550 | 3 |
| Without the commit interval and the index's syncs | 9,979 to 10,014, but 8,595 and 11,418 | **7,578** | 7.5 | 751 | 3 |
| 0.5.0 | 6,586, 6,163, 15,033, 12,223, 10,014 | 5,805 | 6.5 | 691 | 45 for two minutes |
| Without the index's syncs | 8,093, 7,822, 11,585, 10,174, 7,728, 10,226, 5,027, 9,029 | **3,939** | 6.2 | 1,463 | 9 to 36 in each minute |
| 0.5.0 | 9,929 to 10,087 | 8,545 | 7.0 | 692 | 3 |
| All changes | 9,962 to 10,018 | 9,851 | 6.5 | 1,012 | 3 |

So **two of four runs met the target, and only the last has every change.** Where both had their cores, 0.5.0 had no dip of minutes either.

In the third row, the whole gateway idled for 18 s with a few commits a second, which points to the disk that it shared with builds. In the fifth, builds ran on its cores;
it fell over two minutes behind, and 453,947 payments were unanswered. From that row on, the lab opens up to 16,384 connections instead of 4,096, which explains the memory.

## Large files

`csv-overload` had [a 12% longer wait](cost-of-0.6.0-fixes.md) than with 0.5.0. It has the same amplifier: a page holds five files, rounds took 520 to 860 ms, and the files that waited left the two memtables.
A check then read blocks of the runs, and took 3.3 to 6.3 ms instead of 1.3. The journal's thread had the same work in both releases. A profile shows more time in the CSV parser, whose check for merged cells is new; I did not isolate the 12%.

| Longest wait in ms, on a quiet machine | 0.5.0 | New |
|---|---|---|
| Without the commit interval | 7,930; 6,791; 8,454 | 5,071; 3,033; 3,078 |
| With it | 6,308; 7,369; 6,935 | 2,951; 4,366; 3,213 |

In the second new run with the interval, the host withheld processors. That run also carried only 8,519 of 10,000 single payments a second.

## Tests

Each fails without its change: `operations_are_queued_before_the_first_sync_up_to_the_limit`, `no_operation_runs_after_one_that_the_worker_has_dropped`, `only_the_first_search_for_an_absent_random_key_visits_the_runs`,
`only_a_large_group_delays_the_next_commit`, `writer_syncs_after_each_interval_of_bytes` and `search_past_the_memory_limit_reads_and_verifies_only_its_segment`. The first two test the queue of pages, and not that a scan uses it.

## What stands in the way

- The headroom is 1.3 to 1.5 times, all on one thread. To raise it, the callers would probe the filters, or another thread would compress and write the commit.
- Past about 20 million payments in the journal, searches read the disk's cache. No run has reached that size.
- With 30 ms round trips, p99 is 1.1 times a direct client's in the median second, and 1.5 to 1.7 times in a run of 8 s, as with 0.5.0. [Its first payments](gateway-reads.md#the-first-second-and-a-hop-that-came-back) wait for a read.
