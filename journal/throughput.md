# The highest rate on one machine

Problem: p99 stayed under 100 ms only up to 10,000 to 15,000 batches/s of 10 transfers. The target is 50,000.

"Zen 3" is a fresh 32-core virtual machine without AVX-512, with runs of 4 or 5 s. Its host was often busy: the virtual CPUs waited
for it between 0.3% and 84% of their CPU time, so only adjacent runs compare. "Zen 5" is a machine that builds were sharing, and shows only
where time goes. Figures are p50 / p99 in ms.

## Roofline

| For each batch of 550 bytes | Cost | Limit in batches/s |
|---|---|---|
| One signature check, Zen 5 | 2.4 us with IFMA, 5.9 with AVX2 | |
| About 23 SHA-256 blocks: content, id, payload, leaf and tree | 1.4 us | |
| A follower in all, Zen 5, with its share of the votes and its storage threads | 17 us | 55,000 on 29 cores |
| The leader, which also queues it and encrypts five copies | 25 us on Zen 5, 35 on Zen 3 | 40,000 and 28,000 |
| Disk: log 555, history 569 and duplicate table 46 bytes, on 31 nodes | 36 kB | 55,000 at the disk's best, 2 GB/s |

So the target would need all three resources at their limit. Latency passes 100 ms well before: a block passes through the leader, a
relay and a follower in turn, and grows with the time that takes. Syncs took 6 to 8 ms at 22,000 batches/s, and 11 to 190 at 30,000.

## Changes

| Change | Before | After |
|---|---|---|
| 19c189e: [Ed25519 tables with AVX2](ed25519-tables.md#avx2). Zen 3, 20,000 batches/s | 1,749 / 5,009, 1,041 / 3,940, 654 / 2,597 | 54 / 166, 43 / 175, 1,135 / 4,796; the host was busy in all six |
| 08511ea: a cached limit check, branch-free bank identifiers, no atomic operation in a transfer, exact buffer sizes | `validate`, `open_account` and `from_ascii` were 5.5% of the nodes' profile | their successors 2.4%; not separated end to end |
| 5571d16: bank identifiers compare as integers | about 1% in `memcmp` | not measured |
| 0891384: tables are built at the start. Zen 3, peak | p99 76, 29, 32 | 14, 19, 12; the first pair had a busy host |
| Relays at any round trip, from 2 bytes for each microsecond of it | 5 of 13 runs at 22,000 batches/s sent every block directly | 0 of 18 runs at 20,000 to 26,000 |

All together, with the adaptive hedge delay, 51cdc4d against c1c1311 on Zen 3, in the order run:

| CPU wait | Commit | Peak | 20,000 batches/s |
|---|---|---|---|
| 67% | before | 53 / 114 | 4,121 / 8,741 |
| 12% | after | 7.7 / 12.3 | 40 / 95 |
| 77% | before | 58 / 127 | 2,869 / 6,894 |
| 27% | after | 44 / 81 | 415 / 676 |
| 1% | before | 10.7 / 20.5 | 200 / 419 |
| 5% | after | 9.2 / 16.4 | 99 / 315 |

The first two pairs mostly show the host. On quiet hosts, 22,000 batches/s had a p99 of 91 to 153 with default settings, and 26,000 of 330
to 470. **The target is missed:** p99 passes 100 ms near 200,000 transfers/s, and throughput ends near 280,000.

## Load looked like distance

At 22,000 batches/s, runs fell into two groups, with a median latency of 35 to 70 ms or of 70 to 240. The leader's byte counter
explained it: 300 MB against 1,670. A busy start or the load itself pushed the pings over 8 ms, the leader took the cluster for a wide-area
one and stopped using relays, and 30 copies of each block kept it too busy for a ping ever to be quick again. The measured distance
still includes load, and still selects the window and the block interval.

## What failed

- **Postponing a large block by one turn**, so that ready votes and receipts leave first, with a write quantum of a whole block
  (d8a0521, reverted). I reverted it on three pairs whose slow runs probably had the cause above. With that fixed, the one quiet pair gave 57 / 100
  without it and 50 / 152 with it (its first second still built tables), and 156 / 331 against 148 / 467 at 26,000. Undecided.
- **A relay that passes a block on before executing it.** It needs the change above, and recipients that blame the leader for an invalid block.
  With both, on Zen 5 at 30,000 batches/s, the leader waited 46 and 84 ms for a prepare certificate instead of 124 and 142, but syncs of
  50 to 190 ms took the gain. Not committed.
- **Settings.** Three relays instead of five halve the leader's bytes and gave the same latency. Blocks of 128 KiB, windows of 2 to 6, a collector
  and a longer checkpoint interval gave nothing, in single runs on a busy host.

Not tried: verifying signatures on further threads, because all followers verify at the same moment and share the cores; and writing the
payload once, which changes the disk format and is the next step.

## Large batches and overload

With one 10,000-transfer batch each second at peak, the small batches' p99 in each second after the first was 26 to 44 ms (six runs on Zen 3),
against 9 to 19 without. The ratio is now about 3, and misses its target of 2, because the base fell. The likely cause is the disk, to which the nodes write
24 MB for each such batch; it was not traced.

One run at 40,000 batches/s, 90% from one bank, on Zen 3 at d8a0521: 272,000 transfers/s, no view change, and 57,427 refusals at 19 / 136. The other traffic had 118 / 244.
At 60,000 on Zen 5 the overloaded node's thread was saturated, and refusals took 150 to 360 ms at the median.
