# Large batches spread along a tree

**Problem.** An owner sent each batch to every voter. One file of 10,000 transfers (1.8 MB) took 70 s with 31 voters on 10 Mbit/s, while 30 uplinks were idle. One copy takes 1.6 s there.
Each further node that a waiting client asked sent all copies again.

## Options

| Design | Least time, in copies | Why not |
|---|---|---|
| The owner serves everyone | 30 | Measured below |
| A binomial tree, in which a node forwards a batch once it has verified its signature | 5 | A packet-level model gave 10.5 s. Not built: every level also costs a verification and a cold window on fast links. |
| Each voter relays a thirtieth to all others | 1 | Every voter depends on every relay, and a batch takes n² messages. Not built. |
| The same with an erasure code | 1.3 | No repair, but every downlink carries the redundancy, and four voters gain nothing. Not built. |
| **A tree of fan-out 2 to 6, in which a node forwards each chunk on arrival** | **2** | Chosen |

Forwarding before the signature has been checked needs another proof that the bytes are the owner's. The owner sends each voter one hash, and each chunk's hash covers the next one's, so a message needs 32 more bytes and no manifest.
The download is keyed by that hash, which also ended the copies: a second lane with the same batch costs a reference. [The rules](../docs/protocol.md#forwarding).

## Result

Simulated, 31 voters on five sites, beside 20 small batches a second; `crates/sim/examples/large_batches.rs`. Each cell is the range of three seeds' medians, and then the longest wait. The batches have 1.8 MB unless stated.

| Case | Before, s | After, s | Slowest small batch before, after; ms |
|---|---|---|---|
| 10 Mbit/s | 70.2 to 70.5; 70.5 | 5.1 to 5.8; 5.8 | 200, 110 |
| 10 Mbit/s, 4 banks | 82.6 to 82.9; 84.2 | 14.5 to 16.4; 17.4 | 263, 127 |
| 10 Mbit/s, 3 copies | 69.4 to 70.2; 70.2 | 5.1 to 6.2; 6.2 | 276, 106 |
| 10 Mbit/s, 7 paused | 51.9 to 52.1; 52.1 | 7.4 to 7.5; 7.5 | 365, 136 |
| 10 Mbit/s, 70 kB | 2.8 to 2.8; 2.9 | 0.70 to 0.72; 0.90 | 163, 104 |
| 2 Mbit/s, 7 voters, 4 banks | 68.5 to 68.8; 69.3 | 68.1 to 88.3; 88.5 | 408, 295 |
| 100 Mbit/s | 7.2 to 7.3; 7.3 | 0.62 to 0.64; 0.67 | 88, 90 |
| 100 Mbit/s, 7 slow | 5.7 to 5.8; 6.3 | 1.03 to 1.37; 3.7 | 98, 86 |
| 1 Gbit/s | 0.89 to 0.91; 1.26 | 0.35 to 0.36; 0.39 | 86, 87 |
| 1 Gbit/s, 7 paused | 0.67 to 0.70; 1.15 | 0.54 to 0.93; 1.76 | 97, 89 |
| 1 Gbit/s, 8 banks | 0.88 to 0.90; 1.31 | 0.32 to 0.34; 0.50 | 131, 97 |
| 1 Gbit/s, 70 kB | 0.14 to 0.14; 0.50 | 0.16 to 0.18; 0.24 | 86, 86 |
| 1 Gbit/s, 300 kB | 0.24 to 0.24; 0.65 | 0.18 to 0.19; 0.27 | 88, 88 |
| 1 Gbit/s, 4 voters | 0.19 to 0.20; 0.58 | 0.18 to 0.20; 0.32 | 85, 131 |

"Before" also lacks the ramp of the small lanes' windows, which landed between the runs and does not apply to large lanes. "7 slow" have 3 Mbit/s.

**It costs** 20 to 30 ms for a stream of 70 kB batches on fast links, whose direct window was warm. Seven paused voters on fast links can cost more than before, since each level of the tree needs its own timeout.
Four files of seven voters on 2 Mbit/s gain nothing or lose a quarter: direct copies already used most uplinks there, and four random trees load them unevenly.

**Real processes.** 31 nodes on one shared machine, behind the lab's relays of 10 Mbit/s and five sites (`bench --sites 5 --link-mbit-s 10 --rate 20 --large-batch 10000 --duration-s 1`). That batch has no references, and is about a quarter of the size.
It took 1.8, 2.1 and 2.1 s, and the slowest small batch 142 to 173 ms. Before, in one run, it had no receipt when the run ended after 10 s, and the slowest small batch took 116 ms.

**Campaign.** 1,500 schedules passed in which 8% of the batches had 4,000 transfers, in a build with that one change. The usual schedules have one large batch in 5,000.

## What failed on the way

| Attempt | Result | Cause and fix |
|---|---|---|
| The window followed the round trip of each acknowledgment | Four files took 31 to 41 s | The way back crosses the requester's own uploads, and bursts of votes count as a queue. The least of four one-way delays gave 13 to 15 s. A target of 20 ms instead of 10, or twice the least window, then gained nothing. |
| A requester acknowledged all that it held | 14 s instead of 1 s on 1 Gbit/s with 7 paused voters | Chunks from the replaced source acknowledged the new one's at once, which falsified its least delay. It now acknowledges only the source's own messages. |
| The block followed the quorum's acknowledgment | With four files, 45 to 99 small batches were refused | Subtrees advance at different rates, where direct copies had advanced together. A voter without the batch stopped, and pulled it whole on a full link. The owner now holds back the last byte: 1 to 2 s more for one file, and no refusal. |
| That delay counted from the owner's own start | The same refusals with copies | A second owner found a quorum at once. It now counts from the start of its download. |
| Only the owner ended the delay | One voter pulled a batch that it held | The owner repeats no reference after the commit. A cut now ends the delay too. |
| Sources had to reach 160 kB/s from the start | An owner on 1 Mbit/s served all 12 voters | Its median queue was not known yet. That rate now needs an idle link for 1 s. |
| First windows of 8 KiB, growing 30% in each step | 670 ms on 1 Gbit/s | Each hop starts cold. 16 KiB and a fourfold ramp gave 345 ms; 256 KiB gave 305 ms, but would flood a slow link. |

## Limits

- One file takes 3.3 copies' time. Two are the tree's, votes take about a fifth of such a link, and the rest is the wait for the slowest subtree. Half the uplinks stay idle; two interleaved trees would use them.
- A voter that leaves a source never returns, so on links where even the tree is slower than 160 kB/s without a visible queue, the owner ends up serving everyone, as before.
- Faulty voters that download slowly can make a batch of over 1 s take three times as long. If all of an owner's children are faulty, they can hold it to 160 kB/s, or to 8 kB/s while most voters see a queue from the owner.
- Batches from 8 to 64 KiB, and handoffs, still travel directly.
