# Ed25519 verification with tables

## Problem

Each of 31 nodes verifies every batch and two certificates of 24 signatures per block. With ed25519-zebra one
check costs 36 us, and 20 us in a batch of 24, so a block costs each node about 1 ms before any payload. Nearly all
of that is doublings and the decompression of R, although the same 62 keys sign everything.

## Design

A key that has verified 12 signatures gets a table of 513 multiples (48 kB), and the base point has one of 4,097
(384 kB). [S]B - [k]A is then a sum of 96 entries. Eight AVX-512 IFMA lanes add 12 entries each, three rounds of
additions fold the lanes of eight signatures into one vector, and 64 signatures share one inversion. The encoded
sum is compared with the bytes of R.

**The tables only accept.** Equal bytes imply the ZIP-215 equation. Every other signature goes to ed25519-zebra,
whose verdict stands. So small-order and non-canonical points need no code, no random coefficient is involved,
and an invalid signature costs one library check and does not affect its batch. A liar who gives each of its
signatures a small-order component makes each cost one library check more, and no other.

A process holds at most 80 MiB of tables, about 1,700 keys, and evicts the oldest. A program that verifies one
receipt of an early epoch builds none.

## Options

`cargo run --release -p meridel-types --example unit_costs`, with one switch changed for each column. AMD EPYC
(Zen 5), microseconds per signature, medians of one run each. **The machine was overloaded** (load average 70 on 32
cores), so that single library checks took 40 to 60 us instead of 36. Only large differences mean anything.

| Keys, batch size | Library | Library, its AVX-512 backend | Tables, library's point addition | IFMA tables, no prefetch | IFMA tables |
|---|---|---|---|---|---|
| 31, 1 | 41.7 | 25.0 | 53.5 | 13.6 | 10.9 |
| 31, 10 | 28.6 | 22.0 | 47.3 | 7.1 | 4.3 |
| 31, 24 | 26.5 | 22.0 | 41.3 | 7.0 | 3.9 |
| 31, 256 | 12.1 | 10.9 | 51.9 | 6.9 | 3.9 |
| 31, 2,048 | 12.2 | 9.4 | 30.5 | 6.8 | 3.9 |
| 31, 24 with one invalid | 87.2 | 49.5 | 54.1 | 10.2 | 5.9 |
| 1,000, 1 | 43.3 | 25.4 | 38.3 | 15.8 | 12.0 |
| 1,000, 24 | 27.6 | 23.1 | 35.8 | 9.3 | 6.3 |
| 1,000, 2,048 | 17.9 | 14.0 | 39.5 | 16.4 | 7.1 |

- **Tables with the library's point addition** need no field arithmetic of our own. I expected 13 us. They were no
  faster than the library, whose public addition is scalar code on 160-byte points. Commit e0541c2 has them; they were
  removed. A processor without IFMA therefore runs the first column, where an invalid signature costs a failed batch
  and then single checks.
- **Tables with our own mixed addition on fiat-crypto's scalar field** were the second try for such processors: 96 additions
  of 7 multiplications. I expected 11 us. They passed the differential test and cost 37.5, 30.8 and 30.3 us in batches of 1, 10
  and 24 on the same overloaded machine, against the library's 41.7, 28.6 and 26.5. Not committed.
- **curve25519-dalek's AVX-512 backend** gains 1.1 to 1.7 times. It needs `--cfg curve25519_dalek_backend="avx512"`,
  which an installation without the repository's cargo configuration lacks, and with which its build script panics on
  ARM64. It runs on exactly the processors where the tables replace it. Not used.
- **IFMA tables** gain 2.5 to 7 times over the library and 2 to 6 over its best backend, which justifies 180 lines of
  field arithmetic. The library still builds the tables: it does not reveal x, but adding the point (i, 0) moves x into y.
- **Prefetching** the next signature's entries gains 1.2 to 2.3 times.
- **Signing** stays with the library, at 16 us. It handles secrets, and two implementations that disagreed on one R
  would reveal the key.
- **Decoding and hashing** a batch of 10 transfers takes 1.3 us, and its entry 0.6 us, because a `SignedBatch` keeps
  its bytes and its content hash. Both were left as they were.

A single check costs 7 us more than one in a batch, for the inversion and its unprefetched entries. A variable-time
inversion could remove part of that; at 2,000 batches/s the whole difference is 1.4% of a core. Not tried.

## AVX2

The sections above describe the first version. The benchmark machines have no IFMA, so there a certificate still cost 0.6 ms and a batch
11 us. The point arithmetic is now shared between the IFMA field and one of four AVX2 lanes with ten limbs of 25.5 bits. Digits have 9 bits
for B and 5 for a key, which gives 80 terms, tables of 713 and 78 kB, and a limit of 128 MiB. Entries are halved, so that no factor exceeds
three times a reduced limb, and AVX2 additions need no carry.

Microseconds per signature with 31 keys, on Zen 5 with each backend forced, one run each at a load average of 5 to 8:

| Batch size | Library | AVX2, multiplication unrolled | AVX2, as a loop | IFMA |
|---|---|---|---|---|
| 1 | 52.5 | 29.2 | 19.3 | 9.1 |
| 24 | 20.7 | 10.4 | 6.0 | 2.3 |
| 256 | 11.2 | 9.9 | 5.9 | 2.4 |

Unrolled, the compiler reordered the 100 products and spilled the columns. A loop whose count it cannot see keeps them in registers.

**The first second became slow.** At peak its p99 was 26 to 106 ms, and that of later seconds about 11: all voting keys reached their 16th signature in
the same certificate. A node of a consortium of up to 64 members now builds their tables on another thread, and any other table is built
alone, one for each 64 checks. The first second's p99 is then 17 to 22.

## Large tables for payment keys

At 150,000 batches/s on machines without IFMA, the sums took 40% of a node's processor time ([where-time-goes.md](where-time-goes.md)). Digits of 11 bits for B and 8 for the key
give 56 terms instead of 80, for tables of 2.4 MB and 393 kB. Building those of 31 keys takes 170 ms, so only a node does it, on the thread that builds the small ones, and only for payment keys.

Microseconds per signature with 31 keys, on a busy Zen 5 with each backend forced; three alternating runs:

| Batch size | AVX2, small | AVX2, large | IFMA, small | IFMA, large |
|---|---|---|---|---|
| 1 | 17.4-20.8 | 16.3-17.3 | 9.1-9.3 | 8.2-8.3 |
| 8 | 6.4-8.7 | 5.2-5.3 | 2.9-3.2 | 3.0-3.1 |
| 64 | 5.1-7.2 | 3.9-6.1 | 2.4-2.6 | 2.3-2.5 |

With IFMA they gain nothing, presumably because the entries come from slower caches. Batch verification was not tried again: decompressing R alone takes about 260 multiplications, and 56 terms take 392.

The AVX2 field has since moved to FMA, and tables are built on the vector lanes ([cost-of-a-payment.md](cost-of-a-payment.md)).

## Checks

The field is compared with big integers on values with extreme limbs. The tables are compared with ed25519-zebra on
12,000 seeded signatures, with mixed-order keys and commitments, and on the 14 x 14 small-order encodings. Because
the fallback would hide a wrong sum, the test also requires the tables themselves to accept every ordinary signature.
They run for each backend that the processor has.
