# Where the time goes on 31 machines

## Question 1

On 31 machines of 8 cores at five sites, 0.4.0 has a p99 of 727 ms at 20,000 batches/s and ends at 34,400, while a node uses under 1.5 cores. Four voters on one machine carry twice that. Which stage waits, for what, and on which machines?

One machine of 32 cores cannot answer this. With builds beside them, its 31 nodes had a p50 of 188 to 217 ms at 2,000 batches/s, and collapsed at 10,000: they share the cores and one disk, and their packets cross no network. The question concerns the differences between machines, so it needs all 31, at the size of the target.

### Method

Commit e069bbc, which has the speed of 0.4.0. 31 virtual machines of 8 AMD EPYC cores without IFMA, at five sites with 30 ms of round trip, each with its bank's node and load process (`meridel-lab bench --cluster --banks`). Batches have 10 transfers, and the largest bank sends 25%. One run at each rate: 35, 15 and 12 s; the last with `--drop-refused`. No run had a violation or an unanswered batch.
Software tunnels carry the traffic on the machines' own cores. Stages come from the nodes' `block timeline` lines, with clocks aligned by the shortest of 12 round trips (drift under 1 ms). Processor and disk time come from /proc. Execution ran inline, so its time is part of the prepare stage.

**The limit of latency** is 63 ms: four delays of 15 ms (to the leader, the block, two rounds of votes), and one sync of 2.6 ms. **The limit of the rate** is about 210,000 batches/s: a node spent 33 us on each further batch, and has 7 cores beside the tunnels and the blocks' fixed cost.

### Result (ms)

| Offered batches/s | 2,000 | 20,000 | 40,000 |
|---|---|---|---|
| Receipts each second | 2,001 | 19,847 | 30,608; 3% refused |
| p50 / p99, against the limit of 63 | 83 / 131 | 91 / 176 | 207 / 4,231 |
| Jolteon, p50 / p99 | 119 / 174 | 130 / 207 | 152 / 598 at 100,000 |
| **A typical batch**, in its node: outbox, proposal, data, prepare, sync, commit | 0, 38, 0, 17, 3, 23 | 0, 42, 1, 20, 3, 23 | 1, **119**, 2, 31, 7, 21 |
| The slowest 1%, the same | 1, **76**, 26, 17, 15, 13 | **71**, **84**, 3, 33, 6, 19 | **396**, **230**, 9, 84, 25, 2 |
| The limit, the same | 0, 30, 0, 15, 3, 15 | | |
| **The median block**, after its proposal, at half / 90% / the last of the machines: received | 16 / 17 / 28 | 17 / 18 / 20 | 21 / 23 / never |
| All its batches held | 16 / 17 / 37 | 18 / 19 / 36 | 22 / 29 / never |
| Prepared | 33 / 35 / 49 | 36 / 37 / 47 | 45 / 50 / never |
| Synced | 35 / 41 / 71 | 39 / 41 / 69 | 49 / 62 / never |
| Committed | 59 / 61 / 74 | 62 / 63 / 71 | 71 / 77 / never |
| **Computing:** the node's cores, on the median / the busiest machine | 0.35 / 0.46 | 0.94 / 1.22 | 1.37 / 1.82 |
| Of that, the ordering thread | 0.31 / 0.41 | 0.53 / **0.86** | 0.65 / **0.91** |
| **Sending:** that thread's time in the kernel; the cores outside node and load, mostly tunnels | 0.06; 0.6 | 0.08; 0.65 | 0.10; 0.65 |
| Mbit/s sent, median / busiest | 12 / 53 | 85 / 177 | 163 / 235 |
| **Disk:** share of the time busy, median / slowest; MB/s | 14% / 71%; 7 | 18% / 73%; 33 | 14% / 61%; 60 |
| **Waiting:** the share of the median machine's cores that did no work | 88% | 79% | 73% |
| Cores that the host withheld (steal), median / worst machine | 0.1 / 4.4 | 0.1 / 4.3 | 0.1 / 4.9 |

The samples of the slowest 1% lack the batches of a node that had fallen behind. Jolteon (082d36d, built outside this repository) had its store in memory, `TCP_NODELAY`, 512-byte requests from a Poisson thread inside each node, and a batch delay of 2 ms at 2,000 and 20 ms above. Its time ends at the own node's commit. Up to 0.2% of its requests committed twice.

### Why the last were last

- **A slower machine, nearly always.** In each run one to three machines had 2 to 5 cores of steal and syncs of 40 to 55 ms. The worst was last in 72 to 96% of the blocks at the two lower rates. Which machine it was changed between runs.
- The quorum hides such a voter: 90% of the machines commit within 2 ms of the median. But it does not hide it as **an entry node** (p99 498 ms against 112), and it is still a candidate **carrier and leader**.
- At 40,000 one such node fell behind in the first second, and never caught up. Its bank had a p99 of 5.6 s.
- **More work:** the largest bank's node has an ordering thread at 0.86 already at 20,000. At 40,000 it handed 91,391 batches to other lanes, and its p99 was 2.1 s against 320 ms.

### What follows

Machines mostly wait. At 40,000 a block still commits 71 ms after its proposal, but a batch needs 119 ms to reach one, where 30 would do. So in order: the windows and handoffs before the block; the largest bank's ordering thread; catch-up; and routes around slow machines. At 2,000, the 20 ms above the limit are 8 ms of waiting for a block and 8 ms in which commit votes wait for a packet.

## Question 2

Streams, sockets and execution now have threads of their own, windows follow the rate, and a replay rejoins the lanes. Four voters on 20 shared cores carry 95,000 batches/s with 2.2 cores each, so 31 would need about 70 cores. What limits 31 machines now, at 40,000 to 150,000 batches/s, and have the threads cost anything at 2,000?

### Result (ms)

Commit 611e414, by the same method, on other machines; 4 of them had IFMA. One run of 10 to 12 s at each rate, from an idle ledger. No batch was refused or unanswered, and no run had a violation.

| Offered batches/s | 2,000 | 40,000 | 100,000 | 150,000 of one transfer |
|---|---|---|---|---|
| p50 / p99, against the limit of 63 | 74 / 85 | 91 / 166 | 149 / 732 | 115 / 239 |
| p99 of the first second; of the median second | 106; 83 | 276; 135 | 1,057; 242 | 315; 182 |
| **A typical batch:** outbox, proposal, data, execution, prepare, sync, commit | 0, 32, 0, 0, 18, 2, 19 | 0, 43, 1, 3, 17, 3, 21 | 0, **75**, 2, **15**, 19, 6, 22 | 0, 52, 3, 6, 19, 5, 23 |
| The slowest 1% | 0, 41, 1, 0, 17, 2, 22 | 60, 91, 13, 11, 21, 6, 20 | 171, 146, 105, 153, 0, 0, 0 | 74, 106, 18, 15, 21, 6, 18 |
| **The median block** at half / 90% / the last of the machines: received | 16 / 16 / 16 | 16 / 16 / 17 | 17 / 19 / never | 16 / 18 / 26 |
| Executed | 16 / 16 / 16 | 18 / 20 / 21 | 28 / 36 / never | 23 / 29 / 72 |
| Prepared | 32 / 32 / 33 | 35 / 36 / 37 | 49 / 52 / never | 43 / 45 / 72 |
| Committed | 53 / 54 / 54 | 59 / 60 / 61 | 78 / 80 / never | 70 / 72 / 85 |
| **Computing:** the node's cores, median / busiest | 0.31 / 0.42 | 1.6 / 2.2 | 3.3 / 4.0 | 3.1 / 3.7 |
| Of the median: ordering, executor, pool | 0.26, 0, 0 | 0.31, 0.19, 0.70 | 0.38, 0.56, 1.49 | 0.41, 0.32, 1.90 |
| **Sending:** the network thread; Mbit/s | inline; 11 | 0.15; 169 | 0.24; 419 | 0.20; 213 |
| **Disk:** busy; MB/s | 12%; 8 | 21%; 66 | 35%; 191 | 22%; 89 |
| **Waiting:** idle share of the median machine | 90% | 71% | 45% | 49% |
| Steal of the worst machine, in cores | 0.05 | 0.4 | 4.7 | 2.1 |

- These machines were quieter, so the gain at 2,000 is not the code's. Forcing the threads there gave 75 / 86. A block every 5 ms gave a p50 of 72 for twice the processor time.
- **The tail is the cold start,** and the largest bank's handoffs: it still placed 83 to 87% of its batches in other lanes.
- **The last machine** at 100,000 had lost over half of its cores. It fell behind at once, and replayed 28,000 batches/s. Its bank's p99 was 2.3 s, against 231 ms.
- At 100,000 the leader and then the voters execute each block, for 11 to 15 ms each. Field multiplication for signatures, without IFMA, is 18 to 30% of all processor time.

## Question 3

The own lane now comes first, stalling hosts carry no handoffs, a client leaves a slow node, and large blocks are screened in parallel. Seven voters on one machine answer 30,000 batches/s through a killed and a paused leader,
but 31 at the target's rates do not fit on it. Where do 31 machines end now, and what happens with 44% from one bank, or with a site frozen?

### Result (ms)

Commit 2338bd7, by the same method. All machines had IFMA, but they were busier: the median had 0.4 cores of steal, and a tenth over 1.4. One run of 8 to 14 s each. No run had a violation or an unanswered batch.

| Offered batches/s | 100,000 | 150,000 of one | 260,000 of one | 100,000, 44% from one bank | 100,000, a site paused for 3 s |
|---|---|---|---|---|---|
| Receipts in a later second | all | all | 229,000-252,000 | 94,000-112,000 | 87,000-102,000 |
| Refused | 0.7% | 0.04% | 4% | 2.4% | 4% |
| p50 / p99, against the limit of 63 | 136 / 966 | 105 / 478 | 239 / 6,029 | 171 / 4,477 | 147 / 7,725 |
| p99 of the first second; of the median bank | 2,736; 254 | 1,950; 211 | 2,736; 373 | 2,605; 256 | 1,892; 1,253 |
| A typical batch: outbox, proposal, data, execution, prepare, sync, commit | 0, 67, 3, 2, 22, 8, 23 | 0, 49, 3, 2, 18, 5, 21 | 2, 75, 12, 14, 42, 10, 28 | 0, 72, 8, 8, 25, 9, 22 | 0, 64, 3, 2, 30, 6, 28 |
| The slowest 1% | 448, 200, 40, 23, 23, 9, 23 | 184, 116, 139, 65, 27, 5, 17 | 240, 198, 427, 247, 6, 3, 10 | 378, 153, 100, 128, 19, 2, 7 | 214, 1,073, 10, 4, 160, 15, 125 |
| The median block commits at half / 90% / the last of the machines | 69 / 73 / 901 | 63 / 65 / 232 | 63 / 65 / 311 | 76 / 92 / never | 68 / 72 / never |
| The node's cores, median / busiest | 2.6 / 3.5 | 2.2 / 3.0 | 3.0 / 3.9 | 2.4 / 3.2 | 2.2 / 3.1 |
| Mbit/s, median / busiest; disk busy, median | 338 / 962; 34% | 152 / 813; 28% | 317 / 599; 24% | 354 / 1,141; 29% | 355 / 1,060; 29% |

- **The cold start became worse.** At 100,000 the largest bank needed 1.3 s to reach its rate, while blocks took 90 to 125 ms to commit. Its outbox filled, and refused. See question 5.
- **The last machines** again had 2 to 4 cores of steal. Each now costs mainly its own bank. But with 44% from one bank, the node of a bank with 10,000 batches/s fell into a replay, and its client needed 6 s to move that rate elsewhere.

## Question 4

Two switches gain 3 to 20 ms in the simulator: `lane_broadcast` and `prompt_commit`. Both send more packets, which cost nothing on loopback, and on one machine the shared disk decides p99.
Do they gain on five sites at 2,000 batches/s? That needs 31 machines, but only 2 cores each.

### Result (p50 / p99 in ms)

Commit 2338bd7. Three rounds of 14 s in the order of the table; Jolteon ran for 10 s. The worst machine of a run had 0.4 to 1.1 of its 2 cores stolen.

| | Round 1 | Round 2 | Round 3 | Busy cores of the median machine |
|---|---|---|---|---|
| 0.4.0 | 82 / 119 | 79 / 124 | 78 / 121 | 0.69-0.74 |
| Defaults | 81 / 165 | 77 / 102 | 80 / 102 | 0.71-0.77 |
| `lane_broadcast` | 84 / 133 | 82 / 125 | 78 / 99 | 0.83-0.86 |
| `prompt_commit` | 75 / 115 | 80 / 126 | 78 / 219 | 0.82-0.85 |
| Both | 78 / 121 | 76 / 109 | 76 / 122 | 0.92-0.95 |
| Jolteon | 117 / 149 | 117 / 147 | 119 / 170 | not measured |

Neither switch is confirmed, so both stay off. Together they gain about 3 ms at the median for 28% more processor time, and p99 follows the hosts' steal more than any setting.

## Question 5

The first second at 100,000 batches/s became slower between questions 2 and 3. One suspect is the nodes' new use of huge pages, whose first touch is costly on a fresh virtual machine and cheap on a long-running one.
A node touches the same memory at any voter count, so seven machines can answer it.

### Result (ms)

Commit 2338bd7 on seven machines of 8 cores, 30 ms apart, at 100,000 batches/s for 4 s. The runs alternated, without huge pages first. The worst machine of a run had 0.9 to 4.8 cores of steal.

| | p99 of the first second | p99 of the run | The median node's cores |
|---|---|---|---|
| Without huge pages | 3,506, 367, 463, 709 | 2,980, 357, 4,006, 3,273 | 2.1-2.6 |
| With them | 2,753, 3,588, 3,785, 2,474 | 2,990, 8,253, 2,775, 1,528 | 2.0-2.4 |

Apart from each machine's first run, the first second was four to ten times as slow with huge pages, so they are off again. They do not explain the later seconds, in which six of the eight runs had a p99 of over 2 s.

## Question 6

No run so far has lasted beyond one leader's term, or reached a large merge of the duplicate table. Do 31 machines hold 100,000 batches/s of ten transfers and 150,000 of one for 60 s, beside Jolteon and 0.4.0?

### Result (ms)

Commit 1c13dc2, one run each, on the busiest machines so far: the median had 0.7 to 1.1 cores of steal, and a tenth 2.8 or more. All had IFMA. Meridel's runs had no violation and no unanswered batch.

| | 150,000 of one transfer, 60 s | 100,000 of ten, 60 s | 0.4.0, 100,000 of ten, 6 s |
|---|---|---|---|
| Receipts each second; refused | 149,210; 0.3% | 97,249; 1.0% | 62,000-65,000 in the last three; 38% |
| p50 / p99, against the limit of 63 | 132 / 5,100 | 156 / 785 | 425 / 4,829 |
| Jolteon, 20 s, with requests of 200 and 512 bytes | 142 / 461 | 145 / 598 | |
| p99 of the first second; of the best; of the median bank | 1,376; 153; 492 | 1,450; 182; 610 | |
| A typical batch: outbox, proposal, data, execution, prepare, sync, commit | 0, 55, 6, 5, 26, 3, 25 | 0, 65, 6, 6, 35, 4, 26 | |
| The slowest 1% | 116, 286, 142, 147, 14, 29, 22 | 271, 301, 79, 80, 40, 6, 32 | |
| The median block at half / 90% / the last of the machines: received | 17 / 24 / never | 17 / 29 / never | |
| Executed | 19 / 68 / never | 21 / 226 / never | |
| Committed | 75 / 88 / never | 86 / 227 / never | |
| The node's cores, median / busiest | 2.3 / 2.7 | 2.5 / 2.9 | 1.1 / 1.3 |
| Mbit/s, median / busiest; disk busy, median | 201 / 624; 12% | 383 / 982; 18% | 258 / 290; 10% |
| The median machine's cores: working, stolen, idle | 3.2, 1.1, 3.7 | 3.5, 0.8, 3.7 | 2.0, 0.7, 5.2 |

The rates hold, but p99 is above 200 ms and above Jolteon's. The first second still has a p99 of 1.4 s without huge pages.

## Question 7

One client thread ends near 28,000 batches/s, so the largest bank's tail in question 6 may have been its load process. Busy banks now get several clients, and a client spreads over several substitutes.
On one machine, loopback clients bypass the budgets that limit a substitute, and 31 nodes at these rates do not fit. Which banks are slow now, and why, at the two target rates, with a site paused, and with 44% from one bank?

### Result (ms)

Commit 1b9b188, one run each of 10 to 20 s. The median machine had 0.4 to 0.6 cores of steal, and the worst 3.2 to 4.6. No run had a violation or an unanswered batch.

| Offered batches/s | 150,000 of one | 100,000 of ten | 120,000 of one, a site paused for 4 s | 120,000 of one, 44% from one bank |
|---|---|---|---|---|
| p50 / p99, against the limit of 63 | 110 / 567 | 274 / 4,395 | 169 / 1,809 | 118 / 401 |
| Refused; the longest wait | 0; 2,888 | 3.9%; 7,365 | 1.2%; 4,098 | 0; 849 |
| p99 of the median bank | 177 | 1,221 | 524 | 144 |
| A typical batch: outbox, proposal, data, execution, prepare, sync, commit | 0, 46, 2, 1, 19, 5, 22 | 2, 114, 5, 2, 40, 10, 34 | 0, 71, 2, 1, 35, 6, 32 | 0, 49, 3, 2, 19, 4, 23 |
| The median block commits at half / 90% / the last of the machines | 64 / 68 / never | 72 / 84 / never | 83 / 140 / 360 | 65 / 69 / 96 |
| The median machine's cores: working, stolen, idle | 3.3, 0.4, 3.9 | 3.5, 0.6, 3.8 | 2.5, 0.4, 4.9 | 2.8, 0.6, 4.1 |
| Mbit/s, median / busiest; disk busy, median | 188 / 746; 23% | 420 / 782; 31% | 177 / 391; 14% | 139 / 737; 23% |

- **At 150,000, two thirds of the slowest 1% are the largest bank's.** Its machine lost 2.8 cores, and its load process started calls up to 213 ms late (p99). No choice of nodes helps a client that lacks a core.
- A bank whose node replayed for the whole run had a p99 of 125 to 185 from its fifth second on. Its first three seconds had 2 to 3 s, because its client had no latencies yet to compare.
- **At 100,000 the leader's host lost 2 to 3.4 cores from the eighth second on.** It made 22 to 33 blocks a second instead of 60 to 75, every bank's p50 rose from 113 to 470, and it kept its term.
- With a site paused, the batches that were open at its nodes all went to one further node, and five silent candidates were pinged in turn. Those banks waited 3 s.

## Question 8

Trees are to replace the relays only if they are quicker at 151 voters under churn, and repair f silent voters. The simulator says so, but its cost of a packet is fitted, and 151 real nodes
need about 100 cores at peak load. Does that hold on 151 machines of 2 cores at five sites, in runs that alternate with 0.4.0?

### Result (p50 / p99 in ms)

Commit 763b0a5 with 25 hubs, at 2,000 batches/s for 20 s; each site has consecutive member indexes. Churn is an exclusion every 3 s and a readmission between two, so twice as many epochs as in [scale.md](scale.md).
In each churn run one voter started 10 s late, checked seven epochs, and had recovered within 1.5 s. No run had a violation or an unanswered batch.

| | Trees | 0.4.0 |
|---|---|---|
| Churn, two rounds | 175 / 406, 193 / 532 | 206 / 474, 206 / 435 |
| p99 of the first second; of the rest | 737, 737; 326, 522 | 315, 313; 477, 438 |
| The busiest node's Mbit/s; the median node's cores | 42, 40; 0.38 | 90, 95; 0.17 |
| 37 voters frozen after 8 s, with half of the load: p99; the longest wait; view changes | 715; 1,151; 12 | 2,425; 3,312; 6 |

A typical batch with trees took 67 to its proposal, 46 to prepare, 5 to sync and 46 to commit. Blocks committed at half / 90% / the last of the machines after 120 / 128 / 350.
**That is no win under churn.** Trees lost in the first second, and at changes of the table that no fault had caused. With frozen voters they made 18 repairs in 10 s, and never settled.

## Question 9

A saturated leader now resigns, an idle node probes its uplink before the first load, and waiting batches follow a move. All three concern differences between machines.
Do 31 machines of 8 cores now hold both target rates for 60 s, beside Jolteon, and what does a paused site cost?

### Result (ms)

Commit 0f357ec, one run each, on older processors than in question 7. The median machine had 0.7 to 0.9 cores of steal, and a tenth 2 to 3 or more. No run had a violation.

| Offered batches/s | 150,000 of one, 60 s | 100,000 of ten, 60 s | 120,000 of one, a site paused for 4 s |
|---|---|---|---|
| p50 / p99, against the limit of 63 | 181 / 1,686 | 441 / 11,231 | 348 / 6,017 |
| Jolteon, 15 s | 137 / 348 | 202 / 2,615 | |
| Refused; unanswered | 2.8%; 0 | 16%; 152 | 19%; 0 |
| A typical batch: outbox, proposal, data, execution, prepare, sync, commit | 0, 66, 6, 5, 33, 7, 29 | 52, 182, 6, 4, 57, 10, 45 | |
| The median block commits at half / 90% / the last of the machines | 90 / 142 / never | 119 / never / never | |
| Voters that replayed over 100,000 entries; view changes | 4; 9 | 10; 5 | 7; 4 |
| The median machine's cores: working, stolen, idle | 3.6, 0.9, 3.3 | 3.6, 0.7, 3.1 | 2.6, 0.8, 4.1 |
| Mbit/s, median / busiest; disk busy, median | 232 / 555; 24% | 391 / 510; 37% | 155 / 256; 14% |

At 100,000 the slowest 1% were all one bank's, whose machine lost 2.8 cores and started its calls up to 10 s late. At 150,000 the first resignation was followed by five views in a second.

## Question 10

All three runs are worse than those of question 7. Is that the hosts, the nodes or the client? Only both commits on the same machines can tell, with each program's load process.

### Result (p50 / p99 in ms)

Runs of 10 s, in the order of the columns and then the rows. The median machine had 0.55 to 1.05 cores of steal. No run had a violation or an unanswered batch.

| Nodes; load processes | 1b9b188; 1b9b188 | 0f357ec; 0f357ec | 0f357ec; 1b9b188 |
|---|---|---|---|
| 150,000 of one, none refused | 120 / 674 | 108 / 230 | 119 / 351 |
| The same again | 126 / 299 | 128 / 302 | 104 / 178 |
| p99 of their first seconds | 1,303, 387 | 268, 324 | 201, 151 |
| 120,000 of one, a site paused for 4 s; refused | 284 / 3,215; 7% | 353 / 2,447; 9% | 263 / 3,588; 9% |
| Its longest wait | 7,979 | 5,267 | 10,215 |

**It was the hosts,** as far as runs of 10 s can show; batches of ten were not compared. The same commit has a p99 of 230 on one set of machines, and 1,686 on another.
The uplink probe shortens the first second. Batches that follow a move shorten the longest wait with a site paused, but not to the target.

## Question 11

The trees now regroup before there is load, and spare parents that are only slow. Both were fitted in the simulator to the logs of question 8, which the simulator had not predicted.
Do they now win on 151 machines? That decides between finishing them and repairing the relays.

### Result (p50 / p99 in ms)

Commit 0f357ec, by the method of question 8, on slower and busier machines: a tenth lost 0.6 of their 2 cores or more. No run had a violation.

| | Trees | 0.4.0 |
|---|---|---|
| Churn, two rounds; nothing refused or unanswered | 286 / 943, 257 / 518 | 296 / 758, 275 / 653 |
| The busiest node's Mbit/s; the median node's cores | 40, 42; 0.33 | 119, 120; 0.17 |
| 37 voters frozen after 8 s | 804 / 15,188; 25 view changes, 2,886 refused, **125 unanswered** | not repeated |

**Trees have not won.** Over both questions they had the lower p50 in four rounds of four, but the lower p99 in only two. They still made over 20 repairs in a run with one absent voter.
With exactly f frozen, every other voter is needed, and the trees did not settle. The cause has not been traced. So the relays stay the default, and their path is not deleted.

## Question 12

At 100,000 batches/s of ten, every run up to question 6 had a p50 of 136 to 156, and both later ones 274 and 441. Question 10 compared only single payments. Is this a regression between ab09804 and 766001fb?
Four voters on one machine carry that rate with either commit, and 31 need about 110 cores. So both commits alternate on the same 31 machines, for 15 s each.

### Result (ms)

All machines had IFMA, and were the busiest so far. No run had a violation or an unanswered batch.

| In the order of the runs | ab09804 | 766001fb | ab09804 | 766001fb | ab09804 | 766001fb |
|---|---|---|---|---|---|---|
| The median machine's stolen cores | 0.85 | 1.91 | 1.40 | 1.20 | 0.86 | 1.92 |
| p50 / p99 | 247 / 1,319 | 559 / 2,032 | 439 / 1,820 | 414 / 1,513 | 236 / 3,121 | 506 / 2,023 |
| Refused | 6% | 43% | 36% | 10% | 4% | 27% |
| A typical batch: outbox, proposal | 2, 90 | 113, 226 | 66, 153 | 57, 162 | 2, 76 | 84, 211 |
| The median block is prepared at half of the machines after | 70 | 75 | 77 | 77 | 62 | 76 |

**The runs order by steal, not by commit,** but the newer commit had more steal in two pairs of three, so they do not exclude a regression.
Whatever the rate, blocks were prepared after about 75 ms, and a third of the cores were idle. That is the round trip and the 40 ms at which the credit stops growing.

## Question 13

Does the credit take the hosts' stalls for a queue, and refuse what the cores could carry? If so, a higher target on fast links raises the rate. If a stage is really full, it only moves the wait.
Seven voters on one loaded machine could not tell: p50 varied from 147 to 878 ms with the other work. So three targets alternate on 31 machines, at 100,000 batches/s of ten.

### Result (ms)

Commit 5ea14443 with the targets as variables. Three rounds of 10 s, in a rotating order. No run had a violation or an unanswered batch.

| Target delay of the credit; of the send window | 40; 14 | 120; 14 | 120; 42 |
|---|---|---|---|
| The median machine's stolen cores | 1.29, 0.73, 1.99 | 0.78, 0.51, 1.31 | 0.59, 0.70, 0.87 |
| Refused | 23%, 5%, 34% | 3.6%, 0.03%, 4.7% | 0.8%, 0, 1.9% |
| p50 | 468, 385, 590 | 407, 167, 489 | 191, 221, 304 |
| p99 | 1,634, 1,332, 2,927 | 1,280, 1,243, 3,195 | 1,107, 1,180, 1,442 |
| p99 of the median bank | 1,524, 774, 1,622 | 651, 254, 745 | 487, 295, 618 |
| Voters that replayed | 1, 5, 1 | 7, 3, 5 | 3, 3, 6 |

**It did.** The old target again drew the most steal, so part of the difference is luck. But at 1.3 stolen cores it refused 23% against 4.7%, and at 0.7 it refused 5% against none.
Both targets now triple at high rates: [the simulated gain and cost](windows-follow-load.md#stalls-that-look-like-queues). More voters fall behind when the ledger does not wait for them, and their banks keep p99 above 1 s.

## Question 14

What does the release take at peak on five sites, beside 0.4.0, the baseline and Jolteon: with 4, 13 and 31 voters, on 100 Mbit/s, and with 5,000 members? On one machine the shared disk decides p99, and packets cost nothing.
31 machines of 2 cores answer that. The rates above peak then need 31 of 8 cores, with every program on the same ones: where does each end, and what do a paused site, a paused voter and twice the capacity cost with the new targets?

### Result (p50 / p99 in ms)

[Performance](../docs/performance.md#five-sites) has the figures. Those on 2 cores are of commit e94ec7b2, and those on 8 cores of 7d9e918f, on machines without IFMA.

- **At peak, one bank set p99.** It sent 12% of the load from a machine that lost 1.0 to 1.1 of its 2 cores and had 0.1 to 0.2 idle, so its own client started calls up to 177 ms late. Another node cannot help that. The median bank had a p99 of 102 to 116.
  The baseline had 97 / 355, 86 / 569 and 87 / 582 there. On 8 cores the same load had 81 / 125, against Jolteon's 120 / 157.
- The run at 20,000 batches/s had a view change, and was slower than those at 40,000 and 70,000.
- **A paused site now costs 234 / 610,** where the old targets had a p99 of 2.4 to 6.0 s. That is one run on other machines.
- The first run with 5,000 members began before they were registered, which took over 200 s and 2,224 epochs, and left most batches unanswered. daf3b66f removed that cause.
  At 33c0ae51, on other machines, 776 epochs registered them in 132 s. p50 then fell from 700 to 130 within 13 s, but p99 stayed at 2 to 6 s, with five view changes. The median machine had 0.6 cores idle. That tail is not traced.

| 60 s | 150,000 of one | 100,000 of ten |
|---|---|---|
| p50 / p99, against the limit of 63 | 216 / 1,442 | 438 / 1,361 |
| p50 / p99 of the best second | 141 / 222 | 179 / 264 |
| A typical batch: outbox, proposal, data, execution, prepare, sync, commit | 0, 86, 13, 12, 32, 10, 28 | 3, 218, 18, 15, 71, 16, 46 |
| The slowest 1% | 66, 400, 135, 148, 25, 43, 27 | 427, 689, 113, 120, 33, 11, 21 |
| The median block commits at half / 90% / the last of the machines | 100 / 110 / 244 | 134 / never / never |
| Voters that replayed; view changes | 6; 10 | 9; 10 |
| The median node's cores: all; signatures; executor; ordering | 3.4; 1.8; 0.34; 0.49 | 3.5; 1.4; 0.53; 0.43 |
| The median machine's cores: working, stolen, idle | 4.4, 0.4, 2.9 | 4.7, 0.2, 2.9 |
| Mbit/s, median / busiest; disk busy, median | 221 / 349; 27% | 468 / 541; 43% |

## Question 15

The relays have been [repaired](relays-option-c.md) in place of the trees. In the simulator they halve p99 under churn at 151 voters, but it had promised that for the trees too, and 151 real nodes need about 100 cores.
Do they beat 0.4.0 on 151 machines of 2 cores, under churn and with f frozen voters? Only if so: do 1,000 voters answer everything through a killed leader and an exclusion? The fewest machines that give each a core are 250 of 4 cores.

### Result (p50 / p99 in ms)

[Performance](../docs/performance.md#five-sites) has the figures. 151 machines ran 97cbf440 without its wait of inline items, by the method of question 8.

- **The repaired relays won every round:** p99 under churn was 0.73, 0.47 and 0.56 of 0.4.0's, with a fifth of the bytes at the busiest node, for 0.29 cores instead of 0.16. The voter that started late checked seven epochs within about 1 s.
- With 37 frozen voters they had 254 / 482, and 300 / 575 with a whole site among them, without a view change. 0.4.0 had 410 / 1,162.
- Without a fault they had 212 / 352, where the simulator has 112 / 129. A tenth of a second of that is not explained. Starved hosts again had the slowest banks.
- 1,000 voters ran 33c0ae51. All 100,145 entries were answered, after 533 refusals that were repeated. The killed leader cost 1.3 s. **The exclusion stopped receipts for 3.2 s,** because the new epoch lost its first view; why was not traced.
  The cluster had also used 30 views to start. I lost the results of a first run, whose output was too large to copy.

## Question 16

The delay estimates have changed, and the scripts of these runs are now in [benchmarks/hosts](../benchmarks/README.md#many-hosts). At 150,000 single payments a second for 60 s, which stage waits, and what ends each view?
That load needs about 140 cores, and its tail comes from the differences between hosts. So 0.5.0 and each change alternate on the same 31 machines of 8 cores.

### Result (ms)

All machines had IFMA. One run for each column, in this order. The last two had the fixes of [slow leaders](bugs/slow-leader-keeps-its-term.md) and [busy lanes](bugs/busy-lanes-wait.md) against 0.5.0. No run had a violation or an unanswered batch.

| | 3cda72f7, 40 s, the machines' first run | 3cda72f7, 12 s | 0.5.0, 30 s | With the fixes, 60 s | 0.5.0, 60 s |
|---|---|---|---|---|---|
| p50 / p99, against the limit of 63 | 130 / 867 | 125 / 188 | 115 / 252 | 114 / 323 | 129 / 358 |
| A typical batch: outbox, proposal, data, execution, prepare, sync, commit | 0, 57, 5, 4, 21, 7, 22 | 0, 63, 2, 1, 21, 5, 22 | 0, 56, 3, 3, 18, 6, 20 | 0, 50, 3, 3, 21, 5, 23 | 0, 59, 4, 3, 22, 6, 23 |
| The slowest 1% | 125, 499, 52, 46, 44, 37, 74 | 6, 115, 9, 5, 27, 7, 20 | 1, 156, 11, 9, 18, 24, 17 | 1, 215, 29, 27, 18, 19, 19 | 0, 272, 10, 11, 29, 18, 28 |
| The median block is executed at half / 90% / the last of the machines | 20 / 44 / never | 19 / 26 / 43 | 19 / 29 / 58 | 19 / 36 / 219 | |
| Committed | 74 / 79 / never | 68 / 70 / 75 | 66 / 69 / 77 | 69 / 74 / 219 | |
| The median node's cores: all; pool; ordering; executor | 2.5; 1.02; 0.51; 0.30 | 2.3; 0.96; 0.47; 0.26 | 2.4; 1.02; 0.49; 0.26 | 2.4; 0.95; 0.44; 0.27 | 2.5 |
| The median machine's cores, working / idle | 3.6 / 3.5 | 3.3 / 3.7 | 3.6 / 3.6 | 3.4 / 3.5 | 3.6 / 3.5 |
| Stolen cores, median / 90% / worst | 0.6 / 2.0 / 3.7 | 0.7 / 1.7 / 2.7 | 0.5 / 1.7 / 2.4 | 0.4 / 2.2 / 3.0 | 0.4 / 2.8 / 4.4 |
| Mbit/s, median / busiest; disk busy | 170 / 736; 15% | 141 / 834; 11% | 140 / 805; 13% | 166 / 925; 14% | |

- **These machines carry 0.5.0 far better than those of question 14,** which lacked IFMA: 129 / 358 against 216 / 1,442.
- **The first run's p99 is its first four seconds.** The kernel then took 2 cores, probably for the first touch of the virtual machines' memory. No later run began like that, so a warm-up run now comes first.
- **The leader's host decides the rest.** In both runs of 60 s, over 80% of the slowest 1% fell into one second in which starved hosts led.
- **The leader's single job is no limit here.** Its execution took 4 to 10 ms of each 15. So a queue of its jobs, which needs another salt, was not built.
- **A voter that lags throttled the two largest banks' lanes,** and then lost its connections to them every 6 s.
- The client and the node's stages before admission and after the commit add about 10 ms.

A change of the node alone can be compared within one run: half of the hosts get it, and then the other half. The figure is a host's mean time from a block's cut to its execution, as the median of the seconds with 0.5 to 1.5, 1.5 to 2.5 and 2.5 to 3.5 stolen cores.

| Attempt, two runs of 14 s each | Without | With |
|---|---|---|
| No helpers for the executor | 3.6, 5.0, 22.5 | 2.8, 6.5, 17.6 |
| The pool and the store at nice 8 | 3.5, 8.3, 11.7 | 3.9, 6.3, 12.8 |
| Three threads in the pool, and parts of 256 batches | 2.6, 5.7, 6.7 | 2.8, 4.1, 11.8 |

None gained. In one run with nice 8, the largest bank's host lost 4 cores, and its bank had a p99 of 3.3 s.

## Question 17

Do the fixes hold row 20's latency and row 36's waits in three alternating runs of full length, and is peak no worse? Other machines answer that, so that the thresholds of question 16 meet hosts which they were not chosen on.

### Result (ms)

The new build of the first table is 1d3e6b32 with the changes up to 15d05864 and 1ea69650. That of the second is 237d1baf. All machines had IFMA, and a warm-up run came first. No run had a violation or an unanswered batch.

| 150,000 of one for 60 s, in this order | New | 0.5.0 | New | 0.5.0 | New | 0.5.0 |
|---|---|---|---|---|---|---|
| p50 / p99, against the limit of 63 | 111 / 869 | 130 / 897 | 116 / 308 | 124 / 456 | 124 / 420 | 126 / 391 |
| The median second's | 111 / 272 | 129 / 300 | 114 / 217 | 121 / 260 | 119 / 244 | 122 / 253 |
| p99 of the median / the worst bank | 186 / 1,679 | 401 / 1,802 | 234 / 549 | 303 / 856 | 258 / 522 | 281 / 504 |
| The longest wait; refused | 3,127; 1,081 | 4,858; 0 | 1,027; 0 | 1,478; 0 | 968; 0 | 1,055; 0 |
| Changes of leader that no term explains | 1 | 1 | 2 | 2 | 1 | 2 |
| A typical batch: outbox, proposal, data, execution, prepare, sync, commit | 0, 46, 5, 3, 19, 5, 22 | 0, 55, 5, 4, 20, 6, 22 | 0, 50, 5, 4, 18, 5, 21 | 0, 54, 5, 4, 18, 5, 21 | 0, 52, 6, 5, 17, 6, 21 | 0, 52, 7, 5, 19, 6, 21 |
| The slowest 1% | 45, 93, 238, 72, 5, 12, 14 | 23, 311, 80, 39, 26, 23, 20 | 3, 176, 46, 20, 25, 21, 20 | 6, 239, 27, 20, 21, 12, 18 | 1, 216, 33, 23, 24, 15, 22 | 15, 203, 41, 39, 21, 33, 17 |
| The median node's cores; its machine's idle ones | 2.58; 3.6 | 2.67; 3.6 | 2.51; 4.0 | 2.60; 3.8 | 2.55; 3.8 | 2.60; 3.5 |
| Stolen cores, median / 90% / worst | 0.3 / 1.6 / 3.9 | 0.4 / 1.2 / 2.6 | 0.3 / 1.0 / 3.4 | 0.3 / 0.9 / 1.8 | 0.4 / 0.9 / 3.4 | 0.6 / 1.2 / 2.1 |
| Voters that replayed | 2 | 1 | 3 | 0 | 1 | 1 |

In the second new run, the median block committed at half / 90% / the last of the machines after 66 / 71 / 588. The median node's pool took 1.13 cores, its ordering thread 0.48, its executor 0.28 and its network thread 0.19. It sent 156 Mbit/s, and its disk was busy for 10% of the time.

- **p50 is within twice the limit in all three runs. p99 is not halved:** it is 0.97, 0.68 and 1.07 of 0.5.0's.
- **The largest bank's machine is full.** In the first run its node took 3.0 cores, its load process 1.7, and the host 0.7, beside the tunnels. Its calls started up to 0.66 s late, its clients moved to other nodes and back, and it had 70% of the slowest 1%.
- **That bank's turn to lead fell into all six runs, and never lasted.** It followed well enough not to pass its turn, and resigned after 0.5 to 1.1 s. In the other two new runs, three quarters of the slowest 1% fell into that time and the handovers around it.
- More voters replayed with the new build, whose worst machine also lost more cores in each pair. These runs cannot separate the two.

| | New | 0.5.0 |
|---|---|---|
| 75,000 of one, a partition of 4 s without a quorum: the longest wait | 6,509, **13,771**, 8,610 | 13,238, 9,773, 10,232 |
| Refused | 185, 4,231, 590 | 191,077, 188,079, 131,645 |
| The worst machine's stolen cores | 2.1, 3.9, 3.6 | 4.5, 3.2, 2.8 |
| Then a site is killed for 5 s: views that failed at its return | None; one suspected leader was skipped | None |
| Peak, 12 s | 76 / 88, 76 / 90, 75 / 95 | 76 / 89, 77 / 103, 78 / 94 |

The longest time without a receipt was 4.6 to 4.8 s with both. In the two worse new runs, the second largest bank's machine lost 3.9 and 2.7 cores, and its node replayed over 300,000 entries; that bank had the longest waits.
Both builds then pass through 5 to 8 views in the second after the heal.

## What stands in the way

The limit is 63 ms. At 150,000 single payments a second, p50 is 1.8 to 2.0 times that. The best second's p99 is 2.1 to 2.8 times, and that of a minute 4.9 to 14.

1. **A busy bank's machine.** The node, the load and the tunnels leave the largest bank 1 to 2 idle cores of 8. A node whose jobs are slow could hand off more of its batches, which saves 29 of 30 copies; that was not tried.
2. **A slow leader still leads for 0.4 to 1.1 s,** and a resignation is a change of leader. Leading adds 0.6 cores, so a follower's latency predicts only the worst cases.
3. **A client leaves a node that slows down only after about a second** ([the attempts](recovery-after-outages.md#what-failed)). The node knows sooner, but no message tells the client.
4. **Voters that lose 3 to 4 of 8 cores** still fall behind.
5. **The way to a block** takes 46 to 52 ms, against 30: the leader's verification, the wait for the next block, and its execution. The stages after it take 52 to 55, against 33.
6. **Above 64 voters,** a lasting leader sends 12 copies of each block, and at 1,000 an epoch can lose its first view.
