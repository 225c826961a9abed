# Figures of earlier releases

These were the published figures until 0.5.0, with the targets of their time. Most are of 0.1.0. [Performance](../docs/performance.md) has the current ones and the method.

| Hardware | Description |
|---|---|
| Zen 5 | One machine with 32 AMD EPYC cores, AVX-512 IFMA and one disk, for all nodes and the load. The default below. |
| Zen 3 | The same size without IFMA |
| Five sites | 31 machines of 2 cores, 30 ms round trip between sites, each client beside its node. Software tunnels carry the traffic and take 0.6 cores of each machine. |

## Limited links

Five sites at commit 960d4ee, with each node's link capped in both directions. `meridel-lab drill limited-links` and `saturated-links` run such cases on one machine.

| Link | Load | Result | Target |
|---|---|---|---|
| 100 Mbit/s | Peak | 82 / 116 | 1.15 times that commit's 97 ms without a cap: **missed** |
| | Peak, 92% from one bank | 112 / 215 | The same: **missed** |
| | 8,000 batches/s | 130 / 1,723; 0.3% refused | p99 200: **missed** |
| | 30,000 batches/s | At least 13,000 a second (one bank's record is missing); 444 / 1,247 | 16,000: **missed** |
| 50 Mbit/s | Peak | 100 / 150 | p99 150: at the limit |
| 10 Mbit/s | Peak | About 1,400 a second; 1,055 / 2,697. Refusals take under 1 ms at p50 and 1.1 s at p99. | 90% of the link: **missed**, at about 60% |
| One site at 20 Mbit/s | Peak | 86 / 157 over all banks; 83 to 143 at p99 for those of other sites | 1.3 times: **missed** by 1 of 25 banks |
| 0.5% of packets lost | Peak | 87 / 132 | 1.3 times: **missed** |

## Faulty members

The target is 99% of the honest banks' peak load, with p99 under 500 ms, on links of 100 Mbit/s. Each [strategy](../docs/simulation.md#strategies) ran once for 10 s
in the simulator (`crates/sim/run strategy FILE --duration 10`), where the fault-free p99 is 100 ms. 28 of 36 meet the target. Four also ran for 12 s on five sites, where nothing was refused and no member was excluded.

| Strategy | Simulated p99 in ms | p99 on five sites |
|---|---|---|
| `large-lane-flood`, `withheld-ranges` | 107, 244 | 298, 230 |
| The 26 others that meet it | 87 to 447 | |
| `silent-leaders`, `small-batch-flood` | **1,150, 1,295** | **1,162, 1,279** |
| `abandoned-large-blocks`, `distorted-statuses`, `forged-batch-flood`, `padded-blocks`, `false-cut-ranges` | **510, 736, 896, 1,222, 1,319** | |
| `handoff-flood` | **678**, with 98% committed in time | |

All but the last miss because seven faulty voters lead one after another, which they can arrange for one rotation of the [order](../docs/formats.md#leader-order). Latency is near its usual value once they have passed.
[journal/longest-waits.md](longest-waits.md#strategies) has shorter runs of release 0.5.0, and [journal/silent-leaders.md](silent-leaders.md) the figures for other rotations.
[journal/adversary-search.md](adversary-search.md) has what was tried.

## One machine

Lanes exchange packets between every pair of nodes, which costs time when 31 nodes share one machine's cores. A cluster within one site
can set [`vote_routing = "relays"`](../docs/configuration.md) on all nodes. The figures are p50 / p99 in ms, of one run each of `meridel-lab bench --rate 15000 --duration-s 4` at 960d4ee, while other work loaded the machine.

| | Lanes | Relays | 0.1.0 (5b3c9e1) |
|---|---|---|---|
| 15,000 batches/s | 49 / 97 | 18 / 30 | 19 / 40 |

## Against the peers

From here on, the figures and causes are those of 0.1.0, whose leader carried all payload, apart from row 15 and the UETR figures. They have not been measured with lanes.
Runs alternate, at peak. The figures are p50 / p99 in ms.

| | Meridel | Jolteon | Bare commit path | Tag `baseline` |
|---|---|---|---|---|
| Zen 5, 15 s | 6.8-8.1 / **10.1-15.4** | 15.4-17.4 / 21.2-27.0 | 13.6-16.4 / 21.6-27.2 | 9.5-10.3 / 43-167 |
| Five sites, 30 s | 76-80 / **100-107** | 119-120 / 150-153 | 122-125 / 164-172, from an earlier series | 85 / 172, one earlier run |

On Zen 3, alternating with the tag `baseline`, p99 at peak was 13.9-16.9 ms against 32-99, p50 7.7-8.6 against 23-27, and
memory for each node 33-36 MiB against 73-88. The highest rate was 40,000-60,000 transfers/s for the baseline. For Meridel it was
220,000, 180,000 and, on a busy host, under 180,000 (p99 107 ms at that first step).

Jolteon is `asonnino/hotstuff` at dc01ac8 with one thread per node (pinned on one machine), `TCP_NODELAY`, a 2 ms batch delay and
Poisson load of 512-byte requests, timed to the commit at the node that took the request. Its store is in memory, and it checks no
client signature, executes nothing, uses no TLS, sends no receipt and has a quorum of 21, not 24. The bare commit path is a
reference program with only sockets, signatures and syncs.

## Targets

`benchmarks/targets ROW` reproduces rows 2 to 12 and 18, and `benchmarks/rejoin` rows 14 and 17 ([benchmarks/README.md](../benchmarks/README.md)).
Rows 1, 12 and 13 on separate machines are `meridel-lab bench --cluster` on [other hosts](../docs/lab.md#clusters-on-other-hosts). Rows 15 and 16
are the `measure_history` example of `crates/storage`.

| Row | Case | Target | Result | Verdict |
|---|---|---|---|---|
| 1 | Peak, five sites | p99 90 ms; p99.9 150 ms; no bank over 1.3 times the median | Six runs, three of them beside Jolteon: 95-107 ms; 110-135 ms; 1.06-1.33 | **p99 missed; banks missed in 1 of 6** |
| 2 | Peak, one machine | p99 half of Jolteon's (15 ms) | 15.4, 12.6 and 10.1 ms: 0.57, 0.54 and 0.47 of Jolteon's | **Ratio missed in 2 of 3** |
| 3 | Highest rate with p99 under 100 ms | 500,000 transfers/s, and twice Jolteon's | 250,000, at p99 51-71 ms. 300,000 has 103 and 146 ms, and once 12.5 s with half of the throughput. Jolteon's limit varied from under 20,000 to 30,000 batches/s. | **Missed** |
| 4 | 20,000 one-transfer batches/s | p99 100 ms | 28-50 ms | Met |
| | A 10,000-transfer batch each second at peak | p99 at most doubles | 31-34 ms, 2.6-2.8 times | **Missed** |
| 5 | Leader killed; frozen | longest wait 100 ms; 300 ms | 28-59 ms; 204-213 ms. On a busy Zen 3 host, one run: 168 and 344 ms. Release 0.5.0 with 30 ms between five emulated sites: 137-142 and 293-303 ms. | Met on a quiet host |
| 6 | 7 voters dead; 7 adjacent leaders killed | p99 1.3 times; 1 s | 0.51-0.91 times; 43-69 ms. On Zen 3, 0.90, 0.96 and 1.35 times, and 1.1 s once on a busy host. | Met on Zen 5; **ratio missed in 1 of 3 on Zen 3** |
| 7 | Accusation storm | longest wait 1 s; new epoch in 3 commit latencies | Release 0.5.0: 0.76-0.92 s with true proofs or mixed flags, 1.3-1.8 s with silent liars; [details](longest-waits.md). Earlier: 1.37-1.40 latencies. | **Wait missed with silent liars** |
| 8 | Slow leader; censoring leader ([other strategies](#faulty-members)) | replaced in 1 s; no wait of 5 s | replaced in 180-195 ms; 374-411 ms; longest wait 365 ms. On a busy Zen 3 host the slow one once lasted 2.6 s. | Met on a quiet host |
| 9 | A heal after an outage | receipts in 3 s | 0.4-1.4 s on Zen 3 (two runs). On five sites, at most 2.2 s in the 97 heals of one run. | Met |
| 10 | 10,000 verified reads/s at peak | read p99 1.1 times write p99, which rises 25% at most | 0.96-0.99; write p99 1.17, 1.3 and 1.9 times | Reads met; **writes missed in 2 of 3** |
| 11 | Twice row 3's rate, mostly from one bank | 90% of that rate, quick refusals, flat memory | 277,000-312,000 transfers/s; refusals at p99 166-199 ms; 101-125 MB; other banks' p99 221-252 ms | Met |
| 12 | 151 voters during churn | p99 150 ms | One machine: 354-372 ms. 151 machines, one run of 10 minutes: 216 ms, and 131 without churn. | **Missed** |
| 13 | 1,000 voters on 1-core machines at peak, through a leader failure and an exclusion (one run each) | p99 1 s; 200 Mbit/s a node | Four voters on each of 250 4-core machines: p50 284 ms, p99 1.7 s, leaders up to 202 Mbit/s, a relay 270 in one second. On 1,000 machines: p99 14.8 s with the exclusion alone, and 5.7 s with both at 61% of the load. No violation and nothing unanswered in any. | **Missed** |
| 14 | 10,000 epoch certificates of 151 voters, on 2 cores | 5 s | Node 3.3-4.2 s; client 3.5-4.2 s on Zen 3. With Ed25519, which is not the default at that size, a client takes 6.1-6.9 s. | Met |
| 15 | Disk for each transfer | 64 bytes | 57.1 for good, and 28 to 34 more for 7 days in the [duplicate table](../docs/storage.md#the-duplicate-table) (one run each) | Met |
| 16 | A history of 3 GB; of 30 GB (one run at each of two batch rates) | restart 2 s, 512 MB, an old receipt in 20 ms | 0.10 s, 67 MB, p99 2.3 ms; 0.20-0.51 s, 165-214 MB, p99 4.6-8.7 ms. These are without the UETR table; with 120 million UETRs it takes 0.6 s and 368 MB. The restart excludes the replay of the log. Extrapolated to 4 TB: a receipt in about 3 ms. | Met at these sizes |
| 17 | Empty disk at peak, 10 million batches in the duplicate window (one run) | votes in 2 minutes; p99 at most doubles | 48 s on 2 cores; 1.19 times. This is without the UETR table, whose appends add up to 26 s by calculation. | Met |
| 18 | 100,000 transfers/s for 4 minutes, which writes 47 GB (one run) | flat latency and memory | By minute, the median second's p99 was 26, 39, 29 and 36 ms, and memory 61, 63, 66 and 66 MB | Met for that time |

## Why targets are missed

| Row | Cause | What was tried |
|---|---|---|
| 1 | The median of 78 ms is 60 ms of distance, 3.5 ms in the tunnels for each of four hops, and the wait for a block and a sync. The tail adds up to a block interval and slow syncs. | Collectors, fixed windows and intervals of 4 to 16 ms were no better: [journal/routing.md](routing.md) |
| 2, 10 | The floor is near 3 ms, plus the wait for a block, whose interval is 4.65 ms. 31 nodes share the cores and one disk, and the tail varies with the host. | Shorter intervals cost more CPU and syncs than they save: the same file |
| 3 | The leader's thread ends at 40,000 batches/s (25 us each), and the shared disk at 55,000 (36 kB each over 31 nodes). Latency passes 100 ms at half of that. | Per-key signature tables, relays and cheaper decoding raised it: [journal/throughput.md](throughput.md). A prototype that sends [payload from its origin](routing.md#payload-from-its-origin) halves p99 at 250,000 transfers/s, but costs 4 ms at peak across sites. |
| 4 | Small batches wait for the large block's sync, 31 copies on one disk. On a RAM disk their p99 was 21 ms instead of 41 (one run each). | The same file |
| 7 | The drill delays links by 60 ms and cuts off four leaders, so that one commit takes 280 ms. A silent bank's own clients wait until they have passed every silent node. | [journal/client.md](client.md) |
| 12 | On one machine the nodes need 26 cores. On separate ones, each epoch starts with a new leader and an empty block that goes directly to everyone. | Combining votes at relays took p99 from 268 to 216 ms, with other changes: [journal/scale.md](scale.md) |
| 13 | A 1-core leader's machine is full at peak load, though the node takes 0.2 cores and tunnels most of the rest. The backlog of a leader change then drains slowly. With four cores to share, p99 is near 400 ms under one leader, and each leader change costs 1.5 to 2.7 s. | The same file |

## Scale

![Latency, CPU and bytes sent per node against the voter count](scale.svg)

With 300 voters on 1-core machines, p99 at peak was 317 ms, and 651 ms through a killed leader and an exclusion (one run).
Genesis selects BLS above 100 voters. Its CPU cost crosses Ed25519's near 70 voters without IFMA and above 300 with it, but Ed25519
certificates already take 2.3 MB of a collector's link for each block at 151.

## Interfaces

On a 4-voter cluster, on Zen 5 while other work loaded it, so these are upper bounds. Submissions are medians of five on a ledger of
a million entries, and the rest ranges of three. Memory is the peak of the process.

| Command | Small input | Large input |
|---|---|---|
| `meridel submit`, CSV | 10 transfers: 103 ms, 21 MiB | 10,000: 334 ms, 43 MiB |
| `meridel submit`, pacs.009 | 188 ms, 24 MiB | 604 ms, 58 MiB |
| Gateway, CSV | 28 ms | 307 ms |
| Gateway, pacs.009 | 28 ms | 411 ms, 147 MiB |
| Stream; HTTP/JSON, signed beforehand (medians of nine, new ledger) | 5.8 ms; 3.1 ms | 14 ms; 20 ms |
| Receipt lookup over HTTP (the same) | 0.3 ms | 6.2 ms |
| `meridel audit` | 10,075 entries: 0.13-0.17 s, 30 MiB | 1,004,789: 7.6-10.5 s, 178 MiB |

Lookups and statements are in [history.md](../docs/history.md#speed), and the rate of the gateway in [gateway.md](../docs/gateway.md).

