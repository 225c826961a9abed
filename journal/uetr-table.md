# The UETR table

## The problem

The ledger settles a debtor's UETR once within 7 days, so every node must answer "has this UETR settled?" for every transfer, on the voting
thread, and all must agree. One false positive or negative on f + 1 nodes stops the ledger, so no answer may be probabilistic. The later target is
a million transfers a second, with 120 million UETRs in the window, 1 GB for the whole node and a restart in 1 s. A member chooses its own UETRs.

All figures are from a 32-core AMD EPYC virtual machine that other work kept at a load of 12 to 35. Times are processor time unless they involve the
disk. They vary by about 20%. The program is `cargo run --release -p meridel-storage --example measure_uetrs -- DIRECTORY --millions N`: batches of 10, 31 debtors,
consecutive UETRs, a million transfers a second if it can, every answer checked. It writes one byte of history for each entry.

## Roofline

| Resource | Limit | Consequence |
|---|---|---|
| Time | 1 us for each transfer, for all of the voting thread's work | The table should take well under half. |
| Memory | 120 million times 16 bytes is 1.9 GB | No exact set fits. Five bytes a key would fit, and would err once in 12 days on each node. So the keys are on disk, behind filters. |
| A random load from 256 MB, measured with a C loop | 270-370 ns if it depends on the last, 16-19 ns if not; 190-210 and 10-14 ns in huge pages | Probes must overlap. With 10 runs and 1.5 cache lines a probe, the floor is about 200 ns. |
| A random read without page cache | 70-180 us alone, 12 us among many | Above 1,000 false positives a second, the disk takes over a tenth of the thread. |
| Writes | A hash table on disk dirties one page for each key: 4 GB/s | Keys must be written in sorted runs. |
| Restart | 1 s | The filters must be stored, not derived from 2.4 GB of keys. |

An in-memory set and a hash table on disk fail by these numbers, and were not built. Nor was a table on fjall or RocksDB: the existing table
already commits with the manifest, and shares its backup, verification and repair.

## Designs

**A** (commit 794e607) puts UETRs into the existing table of batch ids: records of 44 bytes, keyed SHA-256, a blocked Bloom filter of 16 bits a
key, and one lookup at a time. It took few lines, and let the rule start early.

**B** (commit e698088, in use) has runs of its own with 20-byte records, and keyed SipHash. Its filter uses the order of the keys: a bucket of 32 keys
has a bitmap of 128 slots, and a slot's rank leads to about 5 fingerprints of 16 bits. That is 22 bits a key and 1 false positive in 60,000. A
Bloom filter in one cache line needs 32 bits for that, by calculation. A batch's probes of all runs go together, and so do its disk reads.

Three alternating runs with 20 million UETRs, and all filters in memory:

| | A | B |
|---|---|---|
| Lookup, ns | 542, 650, 570 | 343, 375, 366 |
| Append, ns | 447, 581, 524 | 240, 282, 264 |
| Other threads, ns | 643, 664, 580 | 383, 427, 454 |
| Disk reads for 1,000 new UETRs | 25, 15, 15 | 0.23, 0.16, 0.07 |
| A new UETR without page cache, ns | 3,738, 2,843, 2,386 | 1,740, 749, 245 |
| 10,000 duplicates without page cache, ms | 1,700, 1,600, 1,800 | 563, 143, 109 |
| 10,000 duplicates with it, ms | 55, 63, 54 | 34, 38, 30 |
| Bytes written for each transfer | 162, 166, 165 | 106, 114, 115 |
| Bytes on disk for each transfer, between merges | 51.2 | 27.7 |
| Memory after a restart, MB | 48 | 69-72 |

B wins on everything but memory. A was not run at 120 million, where it needs up to 11 GB of disk.

## What each step of B gained

Single runs, except where two figures are given.

| Step | Before | After |
|---|---|---|
| The new filter and parallel reads (40 million) | 38 reads for 1,000 new UETRs; 1.4 s for 10,000 duplicates | 0.15; 0.11 s |
| A loop that only loads, before the loop that decides (15 million) | lookup 585 ns | 420 ns |
| Hashing a batch's keys before inserting any (10 million) | append 370, 371 ns | 252, 261 ns |
| Merging a run once the newer ones equal it, instead of doubling it (40 million) | lookup 500 ns; 96 bytes written | 441 ns; 121 bytes |
| Huge pages for the filters (40 million; 120 million) | lookup 441 ns; 600 ns | 384 ns; 555 ns |

## Wrong guesses

- **AES as the keyed hash.** It should cost 2 ns, and is injective for one debtor. The `aes` crate broadcasts its round keys for VAES on every call, which
  was 14% of the profile. SipHash needs no setup. The change alone gained nothing measurable in lookups.
- **A branch-free filter loop overlaps its cache misses.** It did not: B was at first no faster than A in processor time. The loop stored each probe at an index that
  depended on the missing line, which probably holds up the later loads. Loading first and deciding afterwards helped.
- **Filtering a conflict's previous record by the final day of a rebuild.** The id then pointed to the conflict instead of its first entry. The existing damage tests
  caught it. The day now advances with the entries.
- **That false positives are what a member would aim at.** A secret key ends that. It can simply resend its own old UETRs, each of which is a true
  positive and a disk read. The allowance for unsettled transfers let one bank send 1.7 million a minute, which is 7 to 21 s of every voter's minute. A duplicate now
  counts 4,096 bytes more, which ends a bank's minute after two full batches: 0.25 s without page cache.

## Cost

B with 120 million UETRs and 12 million batches, one run:

| | Measured | Against the targets |
|---|---|---|
| Latency | 0.81 us a transfer on the voting thread, so 8 us for a batch of 10. A block of 1,000: p50 0.8 ms, p99 4.9 ms (1.7 ms of processor time), at most 26 ms | At 20,000 transfers/s, 1.6% of the thread |
| Throughput | 920,000 transfers/s, with the generator on the same thread; 0.53 us a transfer on other threads | The table alone would allow 1.2 million, and leaves too little for the rest |
| Memory | 368 MB after a start, 494 MB at the peak | Half of 1 GB |
| Disk | 28 bytes a transfer, 34 during a merge: 3.4 to 4.1 GB, of which the batch ids take 0.6. 129 bytes written for each | Nothing is kept for good |
| Restart | 0.57 s without page cache to open the store; the log's replay comes on top | Within 1 s only just |
| Upgrade or rebuild | 12.7 s for 18 million transfers, so about 85 s for 120 million | |

The append figure includes the batch's own record and the history's bookkeeping, which existed before.

## What is left

[ordering-thread.md](ordering-thread.md) has the later changes to lookups, memtables and merges.

- **A million transfers a second needs the probes off the voting thread.** Runs are immutable, so the threads that verify signatures can probe them, and leave
  only the memtables and the newest runs. Lookups are at 2 to 3 times their floor, mostly because merges lag on a busy machine.
- **A state sync** appends through the same hash map, which by the append figure adds up to 26 s for 100 million UETRs. Nothing looks them up meanwhile, so it could
  write sorted runs directly.
- **Beyond `filter_memory_bytes`** each further run costs 1.2 reads for every lookup. One bank's default allowance can take the table there in two days. Filters
  for each debtor would confine that to the bank's own transfers, at the price of 31 times as many runs.
- **A dead record** that no merge has dropped yet also costs a read, and is no duplicate. A bank needs a week to prepare each such read.
- The longest block took 4 to 28 ms of processor time from run to run. The cause is not known; the hypervisor may account for it.
