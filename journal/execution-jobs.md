# Execution as jobs, and the cost of each batch

## Problem

In 0.4.0 one thread ordered, executed, appended and freed every batch. With four voters at 50,000 batches/s it took 11 us for each batch at a node without
clients, and 16 to 17 us at a node with a third of the load. The target of 150,000 batches/s leaves it 6 us, less the 0.3 cores that the blocks of 31 voters cost.
A prototype had shown that an executor thread raises the highest rate from 103,000-110,000 to 130,000, but it checked few of the ways in which a late result can be wrong.

## Method

Four voters as processes on 20 cores of one AMD EPYC (Zen 5, with IFMA), 30 ms apart, with TLS, and their data on a RAM disk. A generator sent presigned batches of 10 transfers
for 6 s over plain streams, and counted the receipts without verifying them. Times are CPU microseconds for each committed batch, from /proc, split by `perf record -g`.
**Builds and tests ran beside every measurement** (load 35 to 100 on 32 cores). A thread's cost moved by about 10% between runs and nodes, and latency by more. Most rows are one run with three nodes.
Other stages changed between the rows, so only the two sides of one row compare.

## What each change gained

| Change | Load | Before | After |
|---|---|---|---|
| Execution as a job | 50,000/s; ordering thread without clients | 11.2 | 7.3, and 4.0 on the executor |
| The same, with a third of the clients | | 16.3-17.1; p50 / p99 274 / 499 ms | 13.0-13.4; 160 / 268 ms |
| The next six together | 70,000/s; a quarter of the clients | 8.1-8.9 | 6.0-6.8 |
| UETRs are inserted on the pool, or by the next lookup | From the profiles of those two runs | 0.60 | 0.08, and 0.53 on the pool |
| Blocks are freed on the pool | | 0.64 and about 0.15 | under 0.05, and 0.88 on the pool |
| The log's thread encodes a block | | 0.21 | 0, and 0.25 there |
| The store takes the Merkle nodes of the execution | | 0.14 | 0 |
| Receipts share the right edge of their paths | | 0.34 | 0.20 |
| Hash tables for the outbox and the waiters, and a loop that preloads the batches | | 2.4 | 1.2 |
| Screening and hashing in chunks, with 2 helpers; two alternating pairs | 100,000/s; the executor thread | 4.2-4.4; stage `execution` 10.5 and 11.7 ms | 3.5-3.6, and 1.3-1.4 on the helpers; 9.8 and 10.8 ms |
| Previews; two alternating pairs | 100,000/s; a voter's stages `data` and `execution` | 12.9 and 16.9 ms; p50 120 and 142, p99 168 and 259 | 5.7 and 5.1 ms; p50 111 and 108, p99 162 and 156 |
| Huge pages for the heap; two alternating pairs | 70,000/s; the whole node | 21.9-23.4; 280-325 MiB | 20.1-21.5; 385-431 MiB |

The moves to other threads save no CPU time: the node's total stayed at 21 to 25 us. The helpers took under half of the parallel work, because each waited for a core a fifth of the time.

On 31 machines at 100,000 batches/s of ten, a typical batch's stage `execution` took 15 ms before chunks and previews (611e414), and 1.8 ms with them (2338bd7), after 3.3 ms of `data`. The median voter
used a preview for 625 of 680 blocks. The helpers ran for 0.16 cores there, and waited for a core for 0.21. The hosts differed between the two runs.

## Decisions

**The job takes the table as an argument.** A handle inside the job would need `Send + Sync` of the simulator's store. The node passes a `DiskTableReader`, and the simulator its store as it is at the
drawn time. So a late job really reads a later table.

**The job reads the live table, not a snapshot.** A snapshot would freeze or copy a memtable for each block. Instead the job holds the records of all ancestors that were uncommitted at its start, and
its result counts only if its parent is still held or is the root. Everything appended meanwhile is then a copy of those records. Screening inside the job also means that no probe carries a ledger size.

**A voter queues jobs.** The first version had one job at a time. Schedule 2513 of the campaign then committed at 20% of the allowed rate, where 25% is required: each block cost a voter two drawn
delays whatever its size, so voters fell behind a leader that proposed faster. A real voter with a busy ordering thread has the same round trip. A queued job takes its parent's state from the job before it, and the schedule passes.

**Previews.** On 31 machines a block executed for 11 to 15 ms at the leader, and then as long at the voters. My estimate had been that parallel chunks would shrink both to 2.5 ms and make previews needless; they gained under 1 ms.
The first previews served only half of the blocks. The leader's own lane data still left with its next vote, after the cut. Marking the ranges as named changed nothing; scheduling the packets with the preview gave 84 to 90%.
A vote without the state root would remove execution from the path altogether, but a certificate would no longer prove outcomes, and every receipt would need a further block.

**UETRs have their own locks.** With one lock, the ordering thread's lookup of each own batch's id would wait behind the pool's inserts. Only execution looks UETRs up, and each such lookup first inserts what is pending. So no caller has to know what the table lacks.

**State by member is a shared Merkle tree.** Each block cloned and hashed all accounts, allowances and sender states, and with a cancellation the map of those too. `SharedTree` has pages of 32 that copies share, with cached hashes.
A block of one batch now hashes at most 1,180 bytes more with 512 members than with 8 (`block_cost.rs`). The accounts' root is the same tree as before. Rules 2 and 3 hash the other lists whole, so only rules 4 hash their roots.
The first version indexed a page eight times for each transfer, and `apply_transfer` rose from 0.13 to 0.32 us; it is 0.16 now. Still linear in the members: a block with a proof or a motion, a bank's first chain link or cancellation, and a checkpoint.

**Huge pages** were off because they double a small node's memory, which matters only when 31 nodes share a machine. Commit 3fbba3c turned them on. They are off again, because they slow the first second on fresh machines ([where-time-goes.md](where-time-goes.md#question-5)).

## What failed

- **Screening and executing 64 batches at a time,** after a loop that loads their cache lines. A block of 2,000 batches exceeds the second-level cache, so I expected a gain. `measure_blocks` gave 4.7 and 4.9 us without it, 5.4 and 4.8 with it, and 5.4 and 4.7 with 256. It is not in the code.
- **Merkle nodes in parallel** were not built. They are 0.11 to 0.16 us of a job's 3.5.
- The prototype found no gain from hash tables for the outbox and the waiters. They gained 1.2 us once the thread's other work had gone.

## Prefetches, and replay

All figures are single runs on a busy machine.

| Change | Gain |
|---|---|
| Screening prefetches the next batches, and makes one pass for each layer; execution prefetches too | A live voter's executor took 4.3 us for each batch instead of 5.0, at 40,000/s. That is within the spread between runs. |
| Replay compares its entries with the certified ones, and reuses their hashes | 2.9 us instead of 3.1 at a voter that mostly replays, with the row above |
| The two accounts of a transfer are found without `array::map` | `measure_blocks`: 4.36 us instead of 4.42. The profile had promised 0.5. |

What remains of 4.4 us for ten transfers: screening 1.0, SHA-256 0.9, accounts 0.5, encoding 0.5. A voter that was stopped for 82% of the time still replayed all of 40,000 batches/s, and the others kept a p99 of 157 to 178 ms.

**Why a bank was slow at 37,000 batches/s.** An own batch costs its node's ordering thread 3.7 us more, with a flat profile. It costs the client's thread 27 to 36 us, so one client ends near 28,000 ([the bug](bugs/generator-collapse.md)).

**Why seven voters were starved at 0.4 cores each.** At a load average of 100 their threads waited for a core 5 to 48 times as long as they ran. They were not idle.

## A slow leader

In a run of 31 machines at 100,000 batches/s of ten, p50 rose from 113 to 470 ms at second 8. The leader's host had begun to lose 2 to 3.4 of its 8 cores. It made 22 to 33 full blocks a second instead of 60 to 75,
missed no timeout, and kept its term of 30 s. Its executor ran or waited for a core for 75% of the time, not counting what the host took, and a healthy voter's for 40%. The stores' writes tripled in the same seconds, at healthy nodes too, and were not the cause.

Such a leader now resigns (docs/protocol.md#slow-leaders). Five real voters carried 40,000 batches/s, and from second 3 on the leader's process was stopped for 8 ms of each 12.
An earlier build then stayed at a p50 of 154 to 175 ms. With the rule the leader resigned in the second of these seconds, and p50 returned to 95 to 98. That is one pair of runs, on a RAM disk and a busy machine.

On 31 machines, of which 12 and 15 lost over a core, two leaders resigned in each of two runs. **That gave no visible gain, and one resignation probably did harm:** early in the run of 150,000 single transfers a second, five more views ended in the next second,
most for overdue work. A successor seems to inherit the backlog without the time to clear it. The other three resignations cost one view each.

## Tests of late results

| What can go wrong | Test |
|---|---|
| A result arrives after its view, its parent, its cut or a restore of the table | A table of 12 events in `execution/tests.rs`; `execution_jobs.rs`; mutant 28 |
| A job lacks an ancestor that commits while it runs | Six pairs of start and run in `execution/tests.rs`; mutant 27 |
| A record moves between memtables and runs during a lookup | `concurrent_lookups.rs` |
| A read fails on the job's thread | `execution/tests.rs`, and `damage.rs` of the store |
| A preview is false | Seven cases in `execution_jobs.rs` |

Half of the campaign's schedules run jobs with drawn delays. Seeds 6,000 to 19,999 ran 402,472 jobs, of which 977 were stale, and broke no safety rule. Four real voters at 40,000 batches/s, with a killed and a paused leader and 1% repeated UETRs, passed the history check on 559,777 entries.

## What stands in the way

At 150,000 single transfers a second, with a quarter of the clients, a node took 15 us for each batch, against 24 with ten transfers: 63%, where it was 84%.

| Thread | One transfer | Ten | Of which |
|---|---|---|---|
| Ordering | 3.9 | 4.5 | Own batches: 2.4, or 10 us each, spread over the outbox (0.8), the waiters (0.35), the id lookup (0.36), receipts (0.27) and the driver's tables |
| Executor, without helpers | 2.0 | 4.4 | Serial: the transfers (0.6 and 1.6), Merkle nodes and the payload hash (0.2) |
| Pool | 6.0 | 7.6 | Signatures 3.1, decoding 1.0 to 2.1, freeing 0.5 to 0.9, wake-ups 0.7 |

With all changes of that day, on the same busy machine, one run each:

| Offered | Committed | p50 / p99 after the first 1.5 s | CPU for each batch |
|---|---|---|---|
| 130,000 of ten | All but 100 | 123 / 178 ms | 21 us; ordering 3.9 |
| 160,000 of ten | 142,000/s | 610 / 679 ms | 21 us |
| 200,000 of one | All, apart from 96,000 refusals in the first second | 141 / 214 ms | 12.6 us; ordering 3.0 |
| 2,000 of ten on 2 cores, in three alternating pairs with the code before | All | 73 / 81-83 ms, against 72-73 / 81-82 | 106-122 us, against 99-112. The generator's own cost varied as much. |

At 142,000 the blocks are full (2 MiB), and the leader makes 36 a second. It has one job at a time, because the next cut's checksums are salted with the hash of this block. A job took 15 ms of CPU time; I did not split the
other 13 ms between waits for a core and the turns of the ordering thread. A salt that is known earlier would let the leader queue jobs as a voter does.

The ordering thread would end above 250,000 single transfers a second at the largest bank's node. No item in its profile is above 0.4 us: each is one or two misses on memory that another core has written. Fewer misses need fewer
objects for each batch, of which there are seven: one buffer for a lane's batches would also save most of the decoding and the freeing. That changes `SignedBatch`, which every crate uses.
Blocks that arrive whole still execute on the ordering thread, which concerns members without a vote and clusters without lanes.
