# The store of the gateway's journal

## Problem

A gateway ended at 2,200 to 2,700 single pacs.008 a second, and at 1,400 once 260,000 had passed. The largest bank needs 9,000. The journal was [one SQLite B-tree](gateway-journal.md):
a payment changed 25 rows with random keys in three commits, and each row dirtied a page of its own. A RAM disk gained a fifth, and ascending ids 30 to 43%, so neither the disk nor the tree's depth alone was the cause.

The budget at 10,000 a second is 100 us on the journal's one thread, and 8 kB of writes. The rules on repetition are subtle and well tested, so every design keeps them and their ordered map, and replaces what is under it.

## Designs

`time_journal` admits, checks and settles pacs.008 with random ids from 512 senders, with real syncs and no network. The machine was shared, with a load of 30 to 60 on 32 cores, so the times are high and only comparable with each other.
The first two rows ran with the C library's allocator, which took about 15% of fjall's time; the programs use mimalloc.

| Design | Payments | Journal thread, us each | Written, kB each | A second | Memory, MiB |
|---|---|---|---|---|---|
| The B-tree | 30,000; 300,000 | 446; 716 | 61; 117 | 810 to 1,440 | 119 |
| fjall 3.1, a keyspace for each table (commit 991ec10) | 200,000; 1,200,000 | 430; 541 | 8; 16 | 1,175 to 2,157 | 1,059 |
| A log in SQLite with own runs (75e0bc7) | 50,000; 500,000 | 122; 138 to 157 | 7.5; 9 to 13 | 6,250 to 7,900 | 250 |
| The same, with the callers' work and a hashed memtable (**chosen**) | 30,000; 300,000 | 74; 87 to 96 | 5; 7.5 | 8,760 to 11,000 | 240 |

**fjall** filters only whole keys, and the journal searches prefixes, so I stored each prefix's records as one value. A third of its time went into its skip lists, for about 70 searches and 25 changes of a payment.
Its run was stopped by a time limit after 1.2 million. A cache in front would have helped, but that is the memtable again. It also admits one process, so `meridel submit` would need a protocol to the gateway, and it cannot erase one value.

**An own log file** would write each byte once, and was not built. It needs its own locks between processes, an atomic conversion and a snapshot for backups. SQLite gives all three for about 10% of the thread.

## The chosen design

- A transaction appends **one row** with its changes to a log table. The manifest of the runs is a row too, so a flush, a merge and a whole conversion each commit atomically. A second process reads the rows that it lacks.
- A memtable of 48 MiB becomes a **run**. Eight runs of a level are merged. Bloom filters hold the searched prefix, with 24 bits each, and are read on first use. So a start reads only the footers and the log.
- **Values leave the runs.** They are written once, in the order of their changes, where a payment's id and its neighbours' certificates compress. Merges move only keys, about a quarter of the bytes. A value file goes when nothing points into it, and a merge empties one that is down to an eighth.
- **Requests** stay in SQLite, which zeroes them when they are deleted. Customer data so reaches no run.
- A second thread **syncs** a group while the next one runs, and a group grows until that sync ends. There are still two syncs: the log, then the commit counter. One cannot replace them, since a damaged last row looks like a torn write.
- A third thread copies SQLite's log into its database. Left to the commit, that copy would stop all payments for its whole duration, every few seconds.
- Each block's checksum covers its address, the manifest lists every file, and the log's rows have no gap. So absence is still proved, without a checksum that links neighbouring keys.

## What each later change gained

| Change | Effect |
|---|---|
| Callers compute the identity and encode the records; a hashed memtable for random keys; no deletion record for a signature; 24 instead of 16 filter bits | 145 to 87 us. These four were measured together. The profile before them had 25%, 18%, 3% and 6% in their functions. |
| A bound of 4,096 transfers on the admissions in the queue | Offered 300 files of 1,000 rows a second for 5 s, the gateway had settled 334 and 1,102 of about 1,470 when the senders gave up. With the bound it settled all. Before, checks and results waited behind 2 s of new messages. |
| Five tables of marks in one record of the pending payment | Not measured. It was for clarity: one transition function, and no import cycle. |
| Reading the filter lines of all runs in one loop | Not measured by itself. The filters had 19 to 21% of the thread before. |

I first guessed that `write_bytes` overstated the writes by whole folios. `wchar` agreed within 3%.

## Checks

- The store is compared with a map through rollbacks, restarts and a second process, and every byte of a small store is flipped in turn.
- The old and the new programs got the same generated histories, with small pools of ids, UETRs and transaction ids, files of 10,000 rows, withdrawals, a second journal, kills during requests, restores and jumps of up to 50 days. In four histories of 1,900 steps in all, one answer differed: the old gateway gave 202 for a large file that it had not settled within the wait.
- Journals that each of the four releases had written, with 120,100 transfers, were converted after three full disks and 19 kills at growing delays, and gave every result again. So did the backups of 0.3.0 and 0.4.0. Those two shrank from 195 to 51 MiB.
- The tests now interrupt the conversion of each release's journal and backup at every sync, and at its writes by a kill or a full disk. That found [one bug](bugs/interrupted-conversion-forgets-backup.md).

## Result

`benchmarks/gateway` on a quiet machine with 32 cores, 8 of them for the gateway, in three alternating runs. The old commit is the last one before this store, since 2cb60cb's lab cannot load a gateway.
Its journal is that of 2cb60cb, and its nodes lack the changes between the two. The host took CPU time from the second and the third new run, and from no old one.

| Offered | f9163c2 | 6eafd36 |
|---|---|---|
| 10,000 pacs.008 a second for 5 s | 3,584, 3,938 and 3,926 a second | All, with p50 17, 20 and 101 ms; 5.9, 5.7 and 4.5 kB written for each |
| 30,000 a second for 4 s | Not run | 17,765, 11,401 and 14,802 a second; at most 499 MiB |
| 1,500 a second | 64 to 68 kB written for each | 17 to 25 kB, since a small group still writes several pages |
| 100 files of 1,000 rows a second for 4 s | 178 to 212 of 400 within the senders' timeout | All, with p99 78, 152 and 95 ms |
| 300 such files a second for 5 s | Not run | All within 14 s, but only 64 a second while new ones arrived (one run) |

**The run of 5.3 million payments through a gateway reached my time limit of 660 s before its report.** A profile later showed why: the lab's history check verifies each signature on one thread, which adds about half of the load's time.
On a busy machine, 1 million payments at 10,000 a second all settled with p99 499 ms, 4 cores and 519 MiB (RAM disk), and the journal's thread was 71% busy. A run of 600,000 on the disk wrote 5.3 kB for each, and once stalled for 3 s, for a cause that I did not find.
After it, a restart settled a payment within 0.1 s, and 10,000 open requests took 522 MiB.

A later run of 1.3 million, on 20 cores of a machine with a load average of 120, had 9,857 a second in the median second and 9,592 in the last tenth, so a backlog of up to 6 s. It took 613 MiB, and wrote 6.0 kB for each payment;
a run of 500,000 wrote 4.8 kB. After it, a restart settled a payment in 0.1 s, and 10,000 open requests took 589 MiB. A run needs 3.7 kB of disk for each payment, of which the four nodes have 2.0 and the journal 1.3.

**The first run of 5 million on a quiet machine failed, by a fault of the benchmark.** It had 9,854 a second in the median second, but 2,834 in the last tenth, and 1.3 million stayed unanswered.
Its one debtor had spent its 3 x 10^9 major units after 2.76 million payments, and the ledger allows a bank only 64 MiB of rejected transfers a minute. I first suspected the second level of merges, and `not_after_ms`, since the longest wait was 141 s.
CSV files showed it in a minute: 2.77 million transfers settled and 2.07 million were rejected, and with smaller amounts all 5.05 million settled. That run's 3.7 million entries took 692 MiB and 7.2 kB of writes each; a restart then settled a payment within 0.1 s, and 10,000 open requests took 656 MiB.

With the funded debtor, one run on a RAM disk of the shared machine (load average 22 to 70) settled 4.59 million of 5.05 million, with no violation or rejection. It had 9,545 a second in the median second, and 12,041 in the last tenth, with 719 MiB.
It fell up to 94 s behind its schedule, and the rest was unanswered at the deadline; I did not trace that to the other load. A restart took 0.1 s, and 10,000 open requests 628 MiB. A RAM disk shows neither the writes nor the cost of syncs.

**The funding was not the only cause.** On a quiet machine at 8d0fccac, with no rejected transfer, the minutes had 9,988, 10,005, 9,980, 8,367, 4,965, 7,980, 6,086, 10,747 and 13,143 receipts a second. The load fell 81 s behind, and 498,352 of 5.05 million were unanswered at the deadline.
The gateway used 4.4 cores, 738 MiB and 7.2 kB for each payment, and there was no violation. The dip begins at about 2.2 million payments and ends by itself, which suggests a large merge. Whether it is the gateway's, the nodes' or the lab's is not isolated. [Later runs](gateway-endurance.md) ruled out the journal's merge.

The journal alone (`time_journal`, one run on the shared machine) kept its rate: in each of the first eight half millions it took 9,688 to 11,475 payments a second, 10,306 in the first and 10,976 in the eighth.
Its thread went from 73 to 88 us for each, and the peak memory to 848 MiB. It wrote 8.1 to 11.5 kB for each, so **the budget of 8 kB is missed** there. I have not separated the log, its checkpoints and the merges in that figure.

## What stands in the way

- At its limit the journal's thread is 75% busy, and its largest costs are cache misses: in the filters, the memtable and the allocator. A file's keys could be probed together, run by run.
- Under overload, admissions and refusals share that thread equally with the work on accepted payments.
- `meridel submit` beside a gateway at full load reads up to two memtables from the log, and again after each flush. That is not measured.
