# Ed25519 lists or BLS multisignatures

## Problem

An Ed25519 certificate grows by 64 bytes and one check for each signer. A BLS certificate is nearly constant, but
its pairing costs about 1 ms.

## Measurements

`cargo run --release -p meridel-types --example unit_costs`, with the default fault bound, on a loaded AMD EPYC
(load average 33 on 32 cores). Ed25519 uses the IFMA tables. In less disturbed runs BLS verification took 1.0 ms at 151.

| Voters | Ed25519: bytes | verify or aggregate, ms | BLS: bytes | verify, ms | aggregate, ms |
|---|---|---|---|---|---|
| 31 | 1,754 | 0.10 | 310 | 0.94 | 1.7 |
| 151 | 7,526 | 0.56 | 322 | 1.7 | 2.2 |
| 300 | 14,708 | 1.2 | 336 | 1.9 | 2.7 |
| 500 | 24,326 | 2.3 | 354 | 2.0 | 3.4 |
| 1,000 | 48,373 | 4.9 | 401 | 1.5 | 3.3 |

Signing takes 16 to 28 us under Ed25519, and 150 to 230 us under BLS. Without IFMA, Ed25519 took 0.49 ms at 31 voters
and 2.2 ms at 151, against 0.98 and 1.05 ms for BLS in the same run.

## The default

The CPU crossover is near 70 voters without IFMA, and between 300 and 500 with it. Bytes cross earlier: at 151 voters a
collector that sends two Ed25519 certificates to everyone sends 2.3 MB for each block, 18 ms at 1 Gbit/s, and the epoch
chain below is 16 times larger. `select_default_scheme` therefore chooses BLS above 100 voters. The threshold comes from
these unit costs, not from cluster runs. On one machine with IFMA, Ed25519 needs less CPU at 151.

## BLS details

- Signatures travel uncompressed, so that a collector takes no square root for each vote.
- A collector verifies the sum, with one subgroup check, and bisects only on failure. Invalid votes that cancel pass,
  which is harmless: the aggregate is valid.
- A membership caches the sum of its keys, updates it by each delta, and subtracts the non-signers.
- The simulator's `--cfg meridel_simulated_signatures` replaces both schemes by a checksum that is linear in the key, so
  the aggregation and bisection code still runs.

## The epoch chain

10,000 links at 151 voters, each replacing one key, with `examples/epoch_chain.rs` pinned to two cores that other work
also used (load average 50 to 72):

| Scheme | Size | CPU time | Wall time |
|---|---|---|---|
| BLS, one pairing check for each link | 4.8 MB | 10 s, extrapolated from 1.0 ms | |
| BLS, batches of 64, 6 runs | 4.8 MB | 6.5 to 7.8 s | 5.3 to 11.7 s |
| Ed25519, 3 runs | 76 MB | 13.3 to 15.0 s | 16.7 to 21.0 s |

The target of 5 s on two idle cores is within reach of BLS by its CPU time, but these runs do not show it. Ed25519 misses it.

The deltas are applied first, in sequence, and the certificates are then verified in parallel, each batch with random
64-bit coefficients and one final exponentiation. A later link's keys are not yet certified at that point, but each
link has its own coefficient, so they cannot cancel an earlier link's error. The membership hash covers cached voter
hashes, 4.8 kB for each link, so it was not made incremental. The chain keeps every 32nd membership and the newest 32;
the whole BLS process peaked at 24 MB.
