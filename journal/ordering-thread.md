# Execution and storage for each batch

## The problem

With lanes, one thread still executes and stores every batch. On a slow 2-core virtual machine at 15,000 batches/s, execution took 13% of the
machine, appending 6%, page faults 4%, and the store's own threads 6%. The target was under 10 us on the ordering thread for a batch of 10
transfers with UETRs, and as little processor time in all as possible.

`cargo run --release -p meridel-storage --example measure_blocks -- DIRECTORY` executes, logs and stores 900,000 batches at 60,000 a second, in blocks of 300
with 4 uncommitted, and builds the path of every fourth. The table grows to 9 million UETRs. It leaves out sockets, signatures, votes and the replica's
bookkeeping. Figures are processor time for each batch, on a 32-core AMD EPYC virtual machine that other work kept at a load of 10 to 30. That
changes the cost of a cache miss, and with it the same program's time by up to 70%.

## Roofline

A batch needs 16 blocks of SHA-256 on this thread (0.9 us), one read of its 20 cache lines, and 11 lookups and 11 insertions. Overlapped, a miss took
about 20 ns. With one miss for each lookup and insertion, that is about 2 us. The result is three times that.

## Result

Three alternating runs, in us:

| | Before (58d3631) | After (c642f2e) |
|---|---|---|
| Execute | 9.8, 9.6, 9.0 | 4.5, 4.4, 4.6 |
| Append | 4.4, 4.1, 3.8 | 1.0, 1.0, 1.0 |
| Paths of receipts | 0.6, 0.6, 0.6 | 0.2, 0.2, 0.2 |
| The ordering thread in all | 15.5, 15.0, 14.0 | 6.3, 6.3, 6.5 |
| The store's threads | 6.1, 6.5, 5.9 | 4.3, 4.1, 4.2 |
| A sync of the log, p50 / p99 in ms | 0.9 / 2.8, 1.0 / 4.4, 0.8 / 9.0 | 0.9 / 5.1, 1.0 / 165, 1.0 / 18 |

At a quieter time the ordering thread took 10.0, 13.9 and 11.7 us before, and 6.4, 6.4 and 5.5 after. One hashing of the keys has moved to the verifiers, and is
in neither sum. Syncs did not improve. Their p99 followed the other users of the disk: the same code also gave 2.4 ms.

## What each step gained

Single profiles, from the functions that each step touches.

| Step | Before | After |
|---|---|---|
| Screening a whole block, in passes of 128 keys that first only load: the runs' filters | about 5 | 1.9 |
| A memtable as a vector and an index of one cache line, reused after its flush, and keys that the batch caches: append | 4.8 | 1.2 |
| Sorting a flush from that index | 0.7 | 0.35 |
| One hash of a UETR for all uncommitted blocks | 1.5 | 1.0 |
| A Bloom filter for each block | 1.0 | 0.6 |
| A block's UETRs in a vector, with indexes in the hash table | 0.75 | 0.3 |
| One summary filter for up to 16 runs | 1.9 | 0.8 |
| Merging those runs once, through a tournament tree: the store's threads, three alternating runs | 5.4, 6.0, 5.0 | 5.8, 4.1, 4.3 |
| Reading the clock once for a receipt's path | 0.59 | 0.19 |
| Adopting a merge when it finishes | 6.3, 6.4, 6.6 in all | 6.3, 6.3, 6.5 |
| Purging free memory after 10 s instead of 1 s | 77,000 page faults, 99 MB | 45,000, 124 MB; no measurable time |

Caching the signing digest, reserving the history's chunks and allowing huge pages for the filters in a node were not measured separately.

**Screening** answers only "certainly absent" or "unknown", from memory. So it can change no result, needs no ledger size, and lets no batch that is skipped
afterwards cause a disk read that the allowance would not charge. Unknown batches take the exact lookups.

## Not done

- **Probing ahead of the cut, on the verifiers.** It would move 1 us, and add the check of the records since. Two cores gain nothing.
- **Huge pages for the whole heap** gave 5.9, 5.5 and 4.8 us against 6.4, 6.4 and 5.5, with 193 MB of memory against 138. They stay off, because a local
  cluster has up to 151 nodes. Removing mimalloc's feature `no_thp` turns them on.
- **Writing payload once.** The log must hold a block before its commit vote, and the history holds only committed entries with their outcomes, the same
  byte for byte on every node. Sharing them needs a new format, and new repair, backup and archiving.
- **Fewer copies.** All of them together take 0.4 us, mostly for the first miss on the source.

## Wrong guesses and bugs

- **That an absent key costs a hash table only its control bytes.** By calculation, one probe in 11 matches a 7-bit tag. Loading those records took half of the time.
- **That groups cost nothing after a start.** With 120 million UETRs the store once opened with 51 runs and no summary, and a lookup took 2 us until
  two checkpoints had passed. Those merges now start with the first write.
- A reverted transfer leaves a record with end day 0, which replaced an older live record when two sets were joined. Only tests join them, and one caught it.
- The longest block of `measure_uetrs` took 9 ms in one run and 52 ms in another. The cause is not known.
