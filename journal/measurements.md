# Measurements

Every result of the first series of benchmarks, the bad ones too. [benchmarks/README.md](../benchmarks/README.md) defines the rows, and
[baseline.md](baseline.md) has the baseline. No drill was repeated or loosened.

Hardware: a quiet 32-core machine (a virtual machine on AMD EPYC, 125 GiB, Linux 6.18, ext4 on one virtual disk), a fresh one
for each section. The two whose flags were read have no AVX-512 IFMA, so the Ed25519 tables were off. The host has other tenants:
each section gives the time that the virtual CPUs waited for it, as a share of CPU time. Latencies are in ms.

## b294cf3: peak load, settings and rates (CPU wait 4%)

`commit_path` is a reference program with only the fault-free two-phase path: sockets, signatures and syncs, without TLS or a
ledger. Three alternating runs of 6 s:

| | p50 | p99 |
|---|---|---|
| `commit_path` | 15.3, 15.8, 15.0 | 23.3, 23.4, 21.8 |
| Meridel | 20.9, 21.0, 19.7 | 31.3, 29.9, 29.5 |

The p99 ratio is 1.28 to 1.35, against a target of 0.55. The nodes use 17 cores. In the last run, of 1,153 blocks, the leader
used 0.94 cores, and sent 90 and received 69 messages a block. The median follower used 0.54 cores, or 2.8 ms a block. The
leader's mean waits were 4.0 ms for the prepare certificate, 10.9 ms for the commit and 2.7 ms for a sync.

One run of 5 s each, as p50 / p99 (cores). A wider window costs CPU and latency on one machine.

| `window` | `vote_routing=collector` | `vote_routing=all` |
|---|---|---|
| 1 | 19.4 / 26.9 (17.0) | 13.4 / 22.5 (20.8) |
| 2 | 25.8 / 38.8 (18.6) | 17.9 / 42.4 (21.9) |
| 4 | 27.6 / 49.1 (19.4) | 19.1 / 107 (22.8) |

| Batches/s offered, 5 s | Transfers/s | p50 / p99 | View changes | Unanswered |
|---|---|---|---|---|
| 10,000 | 99,393 | 31 / 48 | 0 | 0 |
| 20,000 | 183,691 | 227 / 1,096 | 0 | 0 |
| 40,000 | 89,063 | 9,216 / 14,197 | 21 | **63,744** |
| 60,000 | 81,811 | 11,215 / 15,032 | 23 | **171,314** |

Overload from all banks halves the throughput and changes leaders, while the nodes use only 13 cores. Those runs fail
because of the unanswered batches; they had no violation.

## 00a9153: drills (CPU wait 0.1%)

`benchmarks/drills --skip flaky-links`: one run each at full size, 2,000 batches/s and 200 reads/s. All 29 passed. The
fault-free p99 was 24 to 29 ms. Missed speed targets are bold.

| Drill | Figures |
|---|---|
| `kill-leader` | longest wait 47 |
| `freeze-leader` | **longest wait 528**, target 300 |
| `kill-voters` | p99 0.90 times fault-free |
| `kill-leaders` | longest wait 114 |
| `kill-all`, `lose-quorum`, `partition` | a receipt 921, 482 and 627 after the outage |
| `old-disk`, `empty-disk` | votes after 530 and 637; p99 2.75 and 1.69 times fault-free |
| `rolling-restart` | longest wait 73 |
| `storm-proofs` | 8 flags in 822 ms across 3 leader changes, 322 to 816 batches in flight; new epoch in 1.45 commit latencies; **longest wait 1,466**, target 1,000 |
| `storm-mixed` | 8 flags in 919 ms across 3 leader changes, 311 to 1,019 in flight; 1.4 latencies; **longest wait 1,491** |
| `storm-silent` | 1.4 latencies; **longest wait 2,736** |
| `floor-admit`, `floor-readmit`, f = 7 | exclusion 10 refused; 21,853 and 21,744 operations waited for the motion |
| the same, f = 10 | exclusion 1 refused; 21,482 and 21,421 waited |
| `churn` | 151 voters at the full load, 100 epochs missed; catch-up 8,582; a client checks the chain in 129; p99 285 before the fault and 5,485 over the whole run |
| `accused-leader`, `censored-proof` | excluded 31 and 178 after the flag |
| `slow-leader`, `censoring-leader` | replaced after 182 and 380; longest wait 228 and 358 |
| `equivocating-leader`, `forking-leader` | longest wait 270 and 1,712 |
| `double-voter`, `vote-withholder`, `lying-server` | p99 0.75, 1.06 and 0.95 times fault-free |
| `flag-forger`, `extreme-values` | p99 520 during the fault, 18 and 20 times fault-free |

The storms delay every link by 60 ms each way, so their p50 is 280. The three figures near 520 match the 500 ms after which a
client asks a second node; that cause is a guess, not traced.

## 78fa438: targets (CPU wait 0.4%)

`benchmarks/targets --duration-s 8 --rates 10000,15000,20000,30000,40000,50000 2 3 4 10 11`, three passes. Rows 12 (10 s) and 18
ran once. Rows 5 to 9 are the drills above.

| Row | Result | Verdict |
|---|---|---|
| 2 | p50 18.3, 17.3, 20.0; p99 25.7, 24.1, 27.8; 17 to 18 cores | **missed** (15) |
| 3 | 100,000 transfers/s with p99 55, 43, 51; at 150,000 p99 is 167, 114, 150 | **missed** (500,000) |
| 4 | one-transfer p99 69, 78, 72 | met |
| 4 | p99 beside large batches 1.97, 2.23, 1.83 times | **missed** in one run of three |
| 10 | read p99 0.99 times write p99 in each run; write p99 1.02, 1.19, 0.95 times | met |
| 11 | at 20,000 batches/s offered: 196,210, 169,335, 196,747 transfers/s; 0, 19,508, 0 refusals (p99 13); other banks' p99 262, 297, 229; at most 83 MB | rate held, but two runs never reached a refusal |
| 12 | BLS12-381: p50 192, p99 371, 3 epochs, 26 cores | **missed** (150) |
| 12 | Ed25519: p50 3,308, p99 9,970, 13,792 transfers/s, 22 view changes | **missed** |
| 14 | 10,000 links of 151 voters on 2 cores, BLS12-381: 3.70, 3.52, 4.20 s | met (5 s) |
| 14 | Ed25519: 6.85, 6.11 s | **missed** |
| 18 | by third of the run: the median second's p99 40, 42, 43; memory 38, 44, 45 MB; 2 view changes; 65.1 bytes of disk a transfer | flat, but for 60 s only |

`unit_costs`, in microseconds. A batch of 10 transfers is decoded and hashed in 1.4. One Ed25519 signature of 31 keys costs 42
alone, and 24, 23, 11 and 8.6 in batches of 10, 24, 256 and 2,048. Signing takes 20 to 31, and 181 with BLS12-381.

| Voters | Ed25519 certificate: bytes, verify, aggregate | BLS12-381 |
|---|---|---|
| 31 | 1,754; 596; 777 | 310; 1,133; 1,206 |
| 151 | 7,526; 2,648; 2,718 | 322; 1,178; 1,469 |
| 300 | 14,708; 4,809; 4,991 | 336; 1,285; 1,881 |
| 500 | 24,326; 7,680; 7,884 | 354; 1,409; 2,344 |

## 5bc0410 against 1da1d84: relays for large blocks (CPU wait 26%)

1da1d84 sends commit certificates at once only to origins, and relays large blocks. The host was busy, so compare only within a
row. Alternating runs of 5 s, as p50 / p99.

| Load | 5bc0410 | 1da1d84 |
|---|---|---|
| Peak | 26 / 37, 29 / 53 | 25 / 46, 25 / 38 |
| Peak, `vote_routing=all` | 30 / 59, 50 / 104 | 26 / 48, 29 / 63 |
| 10,000 batches/s | 89 / 157; the leader sent 800 MB | 57 / 102; 296 MB |
| 20,000: transfers/s, view changes, unanswered | 30,140; 16; **51,996** | 66,584; 11; **157** |
| 30,000 | 74,358; 27; **37,032** | 99,184; 16; **1,548** |
| 40,000 | | 95,502; 23; **54,402** |
| 50,000 | | 95,906; 21; **100,409** |

The difference at peak is within the noise. `vote_routing=all`, which won on an idle host, loses when CPU is scarce. At 30,000
batches/s the busiest node's top symbols were `pow2k` (14%), the AVX2 field multiplication (12%) and `memmove` (7%). The
generator's were wake-ups and timers, and from 20,000 batches/s its start lag had a p99 of 0.5 to 1.1 s.

## e53420e: flaky links and relays (CPU wait 0.4%)

`benchmarks/drills flaky-links relay-dropper`, one run each. Both passed.

`flaky-links` ran for ten minutes at f = 10: 1,211,202 batches, 1,274,280 replayed messages and 20 view changes. Nobody was
excluded, no flag was proven, and the largest node's memory went from 37 to 49 MB. Replays alone raised 68,781 flags in the
first two minutes. With the three forgers, each later period raised 140,355 to 149,482.

| Dismissed as | Flags, summed over the honest nodes |
|---|---|
| `identical_statement` | 370,276 |
| `invalid_signature` | 93,891 |
| `no_evidence` | 60,951 |
| `invalid_accuser` | 52,616 |
| `different_height` | 40,893 |
| `different_view` | 29,898 |
| `different_kind` | 123 |

**p99 rose from 23 to 393, 17 times.** The cost begins when the forgers join: the median second's p99 was 28 to 29 in the two
minutes of replays alone, and 387 to 440 in each later minute. The `flag-forger` drill shows a similar cost without replays.
The cause is not traced.

`relay-dropper`: longest wait 148, and p99 3.15 times fault-free.

## 5aafc24: every drill (CPU wait 15%)

`benchmarks/drills`, one run each at full size, without AVX-512 IFMA. **31 of 32 passed, and `storm-silent` failed.** The host was
busy for much of the time: the fault-free p99 ranged from 12 to 176 on 31 voters, so ratios to it say little. The last column is
the CPU wait of the group of up to three drills that the drill ran in. Failures and missed speed targets are bold.

| Drill | Figures | CPU wait |
|---|---|---|
| `kill-leader` | **longest wait 168**, target 100 | 40% |
| `freeze-leader` | **longest wait 344**, target 300 | 26% |
| `kill-voters` | p99 105 before the fault, 17 with it | 54% |
| `kill-leaders` | **longest wait 1,122**, target 1,000 | 71% |
| `kill-all`, `lose-quorum` | a receipt 757 and 476 after the outage | 31%, 48% |
| `partition`, `lagging-quorum` | a receipt 680 and 370 after the outage | 7%, 10% |
| `old-disk`, `empty-disk` | votes after 762 and 353; p99 1.4 and 3.61 times fault-free | 32%, 5% |
| `rolling-restart` | longest wait 281 | 15% |
| `storm-proofs`, `storm-mixed` | new epoch in 1.38 commit latencies; **longest wait 1,507 and 1,368**, target 1,000 | 2%, 0.5% |
| `storm-silent` | **failed: 3 operations unanswered**; 1.6 latencies; **longest wait 5,997** | 5% |
| `flaky-links` | ten minutes, 9,258,614 replayed messages, no flag proven; p99 12.8 before the fault, 52.7 with it | 7% |
| `floor-admit`, `floor-readmit`, f = 7 | 21,928 and 21,836 operations waited for the motion | 17%, 40% |
| the same, f = 10 | 22,018 and 21,874 waited | 17%, 40% |
| `churn` | catch-up 8,249; a client checks the chain in 108; p99 1,597 before the fault and 31,867 over the whole run | 26% |
| `accused-leader`, `censored-proof` | excluded 23 and 178 after the flag | 54%, 71% |
| `slow-leader` | **replaced after 2,558**, target 1,000; longest wait 350 | 48% |
| `censoring-leader` | replaced after 443; longest wait 403 | 31% |
| `equivocating-leader`, `forking-leader` | longest wait 74 and 1,868 | 32%, 5% |
| `double-voter`, `vote-withholder` | longest wait 102 and 228 | 7%, 15% |
| `lying-server`, `flag-forger`, `relay-dropper` | p99 1.2, 0.78 and 3.53 times fault-free | 0.5%, 10%, 2% |
| `extreme-values` | p99 29 before the fault and 1,253 with it, 43 times; [only the liars' banks wait](lab.md#the-p99-of-extreme-values) | 5% |

## 2b065a4 against the baseline (CPU wait 0.4%)

Three alternating runs without AVX-512 IFMA, each commit with its own `meridel-lab`. Peak is `bench --duration-s 15`. The rate
steps are `bench --duration-s 8 --rate RATE`, up to the first p99 of 100 or more. No bench had a view change, an unanswered
operation or a violation.

| | Baseline (37e8e84) | 2b065a4 |
|---|---|---|
| Row 2: p50 | 22.0, 23.0, 21.6 | 7.3, 7.6, 7.0 |
| Row 2: p99, target 15 | 67.2, 32.5, 30.4 | **15.1**, 13.1, 13.1 |
| Largest node's memory at peak, MB | 89, 80, 85 | 35, 37, 34 |
| Nodes' cores at peak | 19.6, 19.0, 19.3 | 13.1, 13.4, 12.5 |
| Row 3: transfers/s, target 500,000 | 60,000; 60,000; 80,000 | **220,000** in each run |

| Batches/s | Baseline's p99 | Batches/s | 2b065a4's p99 |
|---|---|---|---|
| 2,000 | 32, 32, 28 | 10,000 | 21, 24, 23 |
| 4,000 | 40, 37, 38 | 15,000 | 32, 47, 42 |
| 6,000 | 54, 55, 46 | 18,000 | 52, 50, 49 |
| 8,000 | 144, 109, 63 | 20,000 | 64, 59, 65 |
| 10,000 | 189 (third run) | 22,000 | 75, 74, 56 |
| | | 25,000 | 223, 207, 161 |

`benchmarks/targets --runs 1 ROW` followed each run of 2b065a4. Row 9 ran twice, for lack of time.

| Row | Result | Verdict |
|---|---|---|
| 5 | longest wait: killed 23, 19, 27; frozen 256, 276, 268 | met |
| 6 | p99 with 7 dead 0.96, 1.35, 0.90 times fault-free | **missed** in one run of three (1.3) |
| 6 | 7 adjacent leaders: longest wait 41, 46, 44 | met |
| 7 | new epoch in 1.37 to 1.45 commit latencies, in all nine storms | met |
| 7 | longest wait: `storm-proofs` 1,548, 1,499, 1,507; `storm-mixed` 1,925, 1,376, 1,352 | **missed** (1,000) |
| 7 | `storm-silent`: 1, 2, 2 operations unanswered; longest wait 7,078, 7,504, 3,604 | **failed** in each run |
| 8 | slow leader replaced after 223, 194, 192; censoring leader after 349, 353, 190; longest wait 223 to 346 | met |
| 9 | a receipt after: `partition` 603, 648; `lagging-quorum --sites 5` 1,357, 652; `kill-all` 766, 692; `lose-quorum` 468, 426 | met |

**`storm-silent` failed in all four runs of these two sections,** and had passed at 00a9153. The failed condition is "every
operation is answered". No run had a violation or a crash, and a new batch got its receipt in 210 to 260 after the storm. Each
unanswered operation's last error lists one to three nodes that gave no answer before the timeout, all of them silent liars.
That suggests the client's failover; these runs did not trace the cause.

## 3784909

On Zen 5, one run of `benchmarks/drills` passed all 32 drills. The storms missed their wait of 1 s, with 1,507, 1,352 and 4,293 ms;
`storm-silent` left nothing unanswered. `flaky-links` raised p99 from 11.2 to 19.2 ms, with 9.8 million replayed messages and no exclusion.

Rows 2 to 8, 10 and 11, the three newest runs of row 1 and the comparison with the baseline in [performance.md](../docs/performance.md) are of this commit. The series
before it gave 12.6 to 20.8 ms for row 2 and 200,000 transfers/s for row 3, with no speed work in between, so the gain is the host's.
The Zen 3 host went the other way: 220,000 in each run at 2b065a4, and here only in the run with the least CPU wait.
Rows 3 to 8, 10 and 11 are `benchmarks/targets --duration-s 10`, row 11 with `--highest-rate 25000`. Offered 40,000 batches/s instead of
50,000, the earlier series held 298,000 to 315,000 transfers/s and refused at a p99 of 75 to 95 ms, so refusals slow down with the excess.
The Zen 3 runs of rows 5 to 9, rows 12 to 18, Jolteon on five sites and the interface timings predate the UETR check.

## 6a29987

The same node, with the lab's new storm condition and final inspection. One run of `benchmarks/drills` on the 32-core machine passed all
32 drills. The storms missed their wait of 1 s, with 1,475, 1,917 and 3,932 ms. A killed leader cost 26 ms and a frozen one 208; a slow
leader was replaced in 182 ms and a censoring one in 419.

## 9dd1b5e: the cost of version 4 of the rules

Release 0.4.0 (2cb60cb) and this commit alternated three times on one machine with 32 AMD EPYC cores. The figures are p50 / p99 in ms. The load has no gateway, cancellation or freeze. No run had a violation or an unanswered batch.

| `meridel-lab bench` | 0.4.0 | 9dd1b5e |
|---|---|---|
| `--sites 5 --duration-s 15` | 77 / 97, 78 / 102, 78 / 94 | 78 / 94, 78 / 100, 78 / 98 |
| `--rate 15000 --duration-s 8` | 64 / 503, 37 / 77, 36 / 70 | 44 / 87, 40 / 82, 45 / 105 |
| `--voters 4 --rate 50000 --duration-s 6` | 118 / 1,499, 42 / 604, 65 / 2,065 | 38 / 144, 18 / 124, 80 / 2,933 |

The processor time of the three loads together is the same: 513 to 526 s, and 514 to 519 s. At 15,000 batches/s the new commit is slower in two of three pairs; three runs cannot tell that from noise.
The last load is at the limit of both: it had refusals in two runs of 0.4.0 and in one of 9dd1b5e.

## 0.3.0 against 0.4.0

With 151 voters, its fixes raise the median p50 by 9% and p99 by 15%, against the runs of 0.3.0 without refusals. The other medians change by less than the runs vary.
Commits 8dac8b7 (0.3.0) and a4dc34a (0c54459 for five sites) alternated on one idle machine with 32 AMD EPYC cores.
The figures are p50 / p99 in ms. No run had a violation or an unanswered batch. The runs have no gateway, chain or large batch.

| `meridel-lab bench` | 0.3.0 | 0.4.0 |
|---|---|---|
| `--sites 5 --duration-s 15` | 77 / 96, 78 / 101, 77 / 92 | 78 / 94, 78 / 101, 78 / 115 |
| `--rate 15000 --duration-s 8` | 45 / 87, 37 / 71, 35 / 66, 33 / 65, 32 / 59, 30 / 52 | 42 / 95, 35 / 79, 36 / 69, 32 / 57, 33 / 65, 31 / 61 |
| `--voters 151 --duration-s 15` | 35% refused, 23% refused, 205 / 365, 213 / 352, 207 / 356, 203 / 347 | 238 / 457, 221 / 391, 227 / 420, 226 / 425, 212 / 333, 220 / 368 |

## 960d4ee on five sites

Commit 960d4ee. Runs alternate and last 20 s from a cold start. The figures are p50 / p99 in ms. The prototype is a reference program with the
same data path, but with one fixed leader and no TLS, ledger or separate client. Two machines were replaced beforehand, because their hosts took over a fifth of their time.
Each host ran `meridel-lab bench --cluster DIRECTORY --banks INDEX`, with `--rate`, `--skew 4` or `--drop-refused` where a case needs it, and `meridel-lab merge` joined the [records](../docs/lab.md#clusters-on-other-hosts).

| Peak | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Meridel | 76 / 92 | 78 / 97 | 78 / 110 |
| 0.1.0 (5b3c9e1) | 75 / 100 | 74 / 97 | 73 / 115 |
| Prototype | 76 / 94 | 75 / 93 | 76 / 91 |

The other cases ran once, for 8 to 15 s. Refusals were not repeated. No run had a violation or an unanswered batch.

| Case | Result | Target |
|---|---|---|
| 10,000 batches/s | 98 / 167; none refused | p99 200: met |
| 20,000 batches/s | 13,800 a second; 155 / 3,295. The slowest machines are saturated. | p99 200: **missed** |
| The leader is killed; frozen | Longest wait 160; 434 | 200: met; 350: **missed** |

## ab09804 against 0.4.0

Three alternating runs on one idle machine with 32 AMD EPYC cores without IFMA. Four voters with `--sites 4` unless stated; p50 / p99 in ms.

| Load | 0.4.0 | ab09804 |
|---|---|---|
| 100,000 batches/s of ten, 5 s: receipts each second; p99 | 44,032, 44,664, 43,713; 1,639, 1,765, 2,572 | 98,161, 97,835, 98,137; 257, 285, 289 |
| 150,000 of ten | 24,178, 41,072, 37,677 | 107,335, 116,877, 107,946; the generator was 600 ms late |
| Gateway, 10,000 messages/s, 8 s | 2,643, 2,583, 2,533 a second; over half unanswered | All; 97 / 645, 101 / 526, 101 / 633 |
| Gateway, 1,500 messages/s; a direct client has 74 / 80 | 257 / 338, 262 / 334, 266 / 327 | 98 / 306, 96 / 319, 96 / 250 |
| Peak load, 31 voters, `--sites 5`: p99 | 95, 110, 101 | 95, 100, 97 |
