# The processor time of a single payment

## Problem

At 150,000 single payments a second, threads wait for cores, and 31 voters on one machine saturate at 30,000 to 45,000. Each voter spends the same time on every payment, so each microsecond counts 31 times.

## Where it went

Commit 3cda72f7 with frame pointers, on 18 shared Zen 5 cores with IFMA; `perf record -g` for 3 s, in percent of the nodes' samples. One run each.

| | 7 voters, 30 ms apart, 70,000/s | 31 local voters, 20,000/s |
|---|---|---|
| A node's time for each payment | 17 us | 21 us |
| Signatures, with those of certificates | 18 | 15 |
| Decoding and hashing lane data | 10 | 8 |
| Execution, without the helpers' waiting | 13 | 9 |
| **Yielding and waking in the pool and the executor's helpers** | **7** | **6** |
| Client streams | 12 | 4 |
| Appending on the ordering thread; of that, the table's records | 5.7; **2.1** | 3.3; **1.6** |
| **Finding the spelling of a numeric id,** on two threads | **1.1** | |
| Freeing blocks | 3.1 | 1.9 |
| The peers' sockets and TLS | 5 | 21 |
| The store's threads | 5.5 | 8 |

No function has over 6%. The part of the sums that loads the table entries took twice as long as the rest, with fewer products, so it presumably waits for memory.

## Changes

| Change | Gain by itself |
|---|---|
| The pool's queue sleeps without yielding, and helpers join only from 2,048 batches on | At most the bold 6 to 7%. The helpers had done a quarter of the parallel work, and used three times as long for it. Their threads now take 0.04 of 89 s. |
| A batch keeps its spelling key, and the append prefetches | At most the bold 2 to 3%; not measured by itself |
| A sum starts from its first terms, S is compared as an integer, consecutive checks of one key share a lookup | AVX2 on Zen 3: 5.4 us for 5.7. IFMA: 1.6 to 2.2 for 2.1 to 2.7. |
| Tables on huge pages | None above the noise in a loop that only verifies (1.6 to 1.9 us against 1.6 to 2.2). Not measured by itself in a node. |
| The AVX2 field on FMA | Zen 3: 4.7 to 4.9 us for 5.4 |
| Tables are built on the vector lanes | 41 ms at a node's start instead of 220 |

All but the last together, at 34,000 payments a second on 31 local voters, one run each: 33,200 committed with a p99 of 690 ms, against 26,000 and 3,955.

### The field on FMA

Six limbs of 42.5 bits in doubles need 36 products of four instructions, where ten integer limbs need 100 of two, and sums need no offset. I counted 180 instructions for 260, and expected a third less time.

`unit_costs` on Zen 3, in us for each signature with 31 large tables. Four programs ran side by side, three times; these are the undisturbed figures.

| Batch size | Before | Integers, with the other changes | FMA by columns | FMA by rows (**kept**) |
|---|---|---|---|---|
| 1 | 17.0-17.3 | 17.2 | 17.2 | 16.5 |
| 24 | 5.8 | 5.6 | 5.2 | 4.9-5.0 |
| 256 | 5.7 | 5.4 | 5.1 | 4.7-4.9 |

The gain is an eighth. By columns the compiler spills 60 values. A real loop over the rows was slower than either on Zen 5. Intel processors without IFMA have two ports for these instructions and three for integers; none was measured.

## What failed, or was not built

- **Counting the ordering thread's wait for a core as load,** so that a starved node moves its sockets to their thread: 33,800 and 29,100 payments a second against 34,500 and 27,600. Not kept.
- **Batch verification** needs about 175 multiplications to decompress R and 150 to 190 for the sum, against 385 now. **Affine additions** with shared inversions would save 18%, but only in large chunks. Both are calculations.
- **48 terms instead of 56** need 44 MB of tables for each node.

## What stands in the way

- A check of fewer than ten signatures is mostly its inversion: 5 us with IFMA, and 11 without. A variable-time inversion would take about 1.
- A batch is seven objects that one thread allocates and another frees, and each stage misses the cache on them.
- With 31 local voters, a quarter of the time is the fixed cost of blocks, mostly packets.
