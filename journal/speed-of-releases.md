# The speed of 0.4.0, 0.5.0 and 0.6.0 side by side

[The manual](../docs/performance.md) has the method, the hardware and the newest figure of each case. These tables keep the earlier releases, and the targets that were stated against them.
The runs of different programs alternated. A pair is p50 / p99 in ms. 0.4.0 is commit 2cb60cb, and 0.5.0 is b45ff0d8.

| 31 voters of 8 cores with AVX-512, by [`benchmarks/hosts`](../benchmarks/README.md#many-hosts) | 0.6.0 | 0.5.0 | Target |
|---|---|---|---|
| Peak | 76 / 88, 76 / 90, 75 / 95 | 76 / 89, 77 / 103, 78 / 94 | p99 80: **missed** |
| 150,000 batches/s of one transfer, 60 s | 111 / 869, 116 / 308, 124 / 420; 0.01% refused in the first | 130 / 897, 124 / 456, 126 / 391 | p50 126: met. Half of 0.5.0's p99: **missed** ([why](where-time-goes.md#what-stands-in-the-way)) |
| Changes of leader in those runs that no term explains | 1, 2, 1 | 1, 2, 2 | None: **missed** |
| 75,000 of one, and a partition of 4 s: the longest wait; refused | 6,509, 13,771, 8,610; 185, 4,231, 590 | 13,238, 9,773, 10,232; 132,000 to 191,000 | 5,500: **missed** |

At 150,000 a second the median node takes 2.6 cores. The largest bank's takes 3.1, beside 1.7 for its clients. A voter keeps up while its host withholds less than about 3 of 8 cores.

| 31 voters of 2 cores | 0.5.0 | 0.4.0 | Jolteon | Target |
|---|---|---|---|---|
| Peak | 86 / 303, 96 / 305, 85 / 330 | 88 / 564, 87 / 398, 86 / 347 | 135 / 229, 133 / 221, 125 / 183 | Half of Jolteon's p99: **missed** |
| The median bank's p99 in those runs | 105, 116, 102 | | | Every bank within twice that: **missed** by banks on starved hosts |
| Peak on 100 Mbit/s | 98 / 152, 94 / 143, 117 / 316 | 100 / 145, 107 / 233, 92 / 183 | | 1.15 times the p99 without a limit: met, but hidden by the hosts' noise |
| 30,000 batches/s on 100 Mbit/s | 11,900 settle each second; 661 / 2,187 | | | 16,000: **missed** |
| 5,000 members without a node, of which 1,000 pay; one run of 20 s | 222 / 4,534, against 84 / 285 and 110 / 244 without them. Registering them took 132 s. | | 1.2 times: **missed** |

| 31 voters of 8 cores without AVX-512, one run each | 0.5.0 | Jolteon, 20 s | Target |
|---|---|---|---|
| 150,000 batches/s of one transfer, 60 s | 216 / 1,442; 0.01% refused | 136 / 3,978 | p99 200: **missed** |
| 100,000 of ten, 60 s; one bank's check timed out | 438 / 1,361; 3% refused | 168 / 1,862 | p99 200: **missed** |
| 120,000 of one, with a site paused for 4 s | 234 / 610; at most 1,111; none refused | | 99% in 1 s, all in 5 s: met |
| The same rate, 44% from one bank, and a voter paused for 2 s | 173 / 916; at most 1,844; 1% refused. The voter caught up under the load. | | The same: **missed** by the refusals |
| 400,000 of one, 6 s | 1,053 / 10,953; 20% refused. The largest bank's load process was up to 6 s late. | | Quick refusals: **missed** |

| More voters, at the rate of peak | 0.5.0 | 0.4.0 | Target |
|---|---|---|---|
| 151 of 2 cores, with an exclusion every 3 s and readmissions between | 242 / 722, 211 / 546, 215 / 514 | 340 / 995, 334 / 1,168, 302 / 920 | Half of 0.4.0's p99: **missed** in 2 of 3 |
| The busiest node's Mbit/s there; under one leader | 19 to 26; 90 | 114 to 120; 119 | 50: met under churn, **missed** by a lasting leader |
| 37 of the 151 frozen: the longest wait | 675, 774 | 1,380 | |
| 1,000, four on each machine of 4 cores, for 50 s with a killed leader and an exclusion | 360 / 5,738, and 90 Mbit/s. Usual seconds have a p99 near 500, the kill 1,573, and the exclusion 7,668. | | p99 1 s: **missed** |

| Nodes | 0.5.0 | 0.4.0 | Target |
|---|---|---|---|
| Peak without delay. The host withheld processors in the first and third run of 0.5.0. | 23 / 47, 11 / 33, 32 / 63 | 9 / 44, 10 / 43, 9 / 41 | No slower: **missed** in 2 of 3 |
| Peak on five sites | 82 / 107, 79 / 106, 82 / 119 | 78 / 111, 79 / 106, 81 / 123 | |
| 100,000 batches/s of ten, 4 voters on 4 sites, 20 s | All; 110 / 301, 102 / 209, 125 / 307 | 17,600, 25,700, 20,300 a second | Twice 0.4.0's rate: met. p99 200: **missed** |
| 60,000 of one for 10 minutes, 4 voters | 86 / 97. The largest node has 490 MB from the third minute, and 900 from the eighth. | | Flat memory beside the [filters](../docs/storage.md#sizing-for-a-national-system): **not shown** |

| Interfaces, with 4 voters and a gateway on 8 cores | 0.5.0 | 0.4.0 | Target |
|---|---|---|---|
| 10,000 single pacs.008 a second | All; p99 339, 265, 283; 5.4 to 5.8 kB written for each | 4,400, 4,100, 3,100 a second | 10,000, with 8 kB: met |
| The same for 5 million payments, **with 0.6.0**, on a machine with other work | The worst 60 s of four runs had 9,833, 7,578, 3,939 and 9,851 a second. The disk stalled in the second, and other programs took the gateway's cores in the third, which left 9% unanswered. Only the fourth had [every change](gateway-endurance.md#result): 6.5 kB each, and 1,012 MiB. | | No minute below 9,500: **met in 2 of 4**. 8 kB and 2 GiB: met |
| A restart with 5 million payments; 10,000 open requests, **with 0.6.0** | It pays within 0.1 s; all settle, with 683 MiB | | 5 s; 2 GiB: met |
| 1,500 a second on 4 sites, 8 s from an idle gateway: p99; a direct client's | 124, 164, 126; 82, 98, 81 | 332, 337, 356 | 1.5 times: **missed** by the first second; the median second has 1.1 |
| 100 CSV files of 1,000 rows a second | All; p99 126, 69, 95 | 60%, 56%, 43% settle | 100,000 transfers/s: met |
| 300 such files a second for 5 s: longest wait | 6,308, 7,369, 6,935; **with 0.6.0** 2,951, 4,366, 3,213 | | |
| A node's HTTP API, batches/s of ten | 40,500, 46,000, 43,800 | 13,600, 13,100, 11,900 | 50,000: **missed** |
| One Python process with `submit_batches`, 31 voters, batches/s | 2,973, 2,841, 2,524 | | 3,000: **missed** |
