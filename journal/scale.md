# 31 to 1,000 voters on separate machines

| Target | Result |
|---|---|
| 151 voters, ten minutes of churn at peak load: no violation | met: 199 epochs, 1,200,975 batches, none unanswered |
| The same: p99 150 ms | **missed**: 216 ms, and 131 ms without churn or faults |
| 300 voters at peak load through a leader failure and an exclusion | met: p99 651 ms, none unanswered, no violation |
| 1,000 voters at peak load through a leader failure and an exclusion: p99 1 s | **missed**: 14.8 s with the exclusion alone, and 5.7 s with both at 61% of the load. With four voters on each of 250 machines: 1.7 s with both at peak load. None unanswered, no violation. |
| The same: no node sends over 200 Mbit/s | **missed**: 211 from a leader over 27 s, and 338 from a relay in one second |

![Latency, CPU and bytes sent per node against the voter count](scale.svg)

`benchmarks/plot-scale` at 766001fb drew the plot.

## Setup

Each voter has its own machine, at one site. They are virtual machines (AMD EPYC with AVX-512 IFMA) whose traffic passes through software
tunnels on their own cores, so messages cost more than on a real network, and speeds vary between machines and runs. They have 2 cores at 31 and
151 voters, and 1 core at 300 and 1,000. Three further machines send the load; at 1,000 voters these have 6 cores and are voters' machines too.
All runs together took about 950 core-hours: 193 for the [first version](#the-first-version), 133 for the changes at 300 voters, about 535 for
1,000 voters, and 90 for the last runs of 151.

Settings are the defaults, and peak load is 2,000 batches/s of 10 transfers. Each run was made once, on a new ledger.

```sh
meridel-lab create --directory cluster --hosts "$HOSTS"
meridel-lab node --config cluster/banks/$BANK/node.toml       # on each voter's machine
meridel-lab bench --cluster cluster --banks "$EVERY_THIRD_BANK" --start-at-ms "$START_MS" \
    --duration-s 30 --rate 2000 --lookahead-mib 128 --record $CLIENT.json
meridel-lab merge *.json
```

The first client adds `--churn-interval-s 3` for the churn, and `--fault 50:flag_with_proof:100` at 300 and 1,000 voters. A script on each
machine sent the signals, and read `/proc` and the node's counters once a second. Bytes are `peer_bytes_sent`. A leader's
figures cover the seconds in which it led.

## Under one leader, without injected faults

The last column is the best interval of its run. Under the preceding leader, p50 / p99 were 2,540 / 15,925 ms.

| Voters | 31 | 151 | 300 | 1,000, of which 26 down |
|---|---|---|---|---|
| Commit; seconds | f9abc1a; about 30 | 49be63c; 2 to 29 | 023f72f; 2 to 29 | 023f72f; 35 to 49 |
| Cores of a machine | 2 | 2 | 1 | 1 |
| p50 / p99 / max, ms | 28 / 60 / 118 | 90 / 131 / 371 | 189 / 317 / 537 | 358 / 770 / 1,614 |
| Blocks a second | 100 | 39 | 15 | 6.6 |
| Node's CPU, cores: median / leader | 0.25 / 0.33 | 0.33 / 0.40 | 0.19 / 0.22 | 0.16 / 0.18 |
| Machine's CPU with tunnels: median / leader | 0.97 / 1.33 | 0.56 / 1.16 | 0.38 / 0.68 | 0.44 / 0.62 |
| Memory, MiB: median / leader | 32 / 30 | 48 / 49 | 66 / 82 | 133 / 167 |
| Sent, Mbit/s: median / busiest follower / leader | 8.2 / 9.0 / 298 | 7.9 / 27 / 107 | 7.5 / 26 / 149 | 0.47 / 107 / 173 |
| Messages a second to the leader | 7,500 | 3,600 | 2,400 | 1,300 |

## 151 voters during churn (49be63c)

Every 3 s for 600 s a bank is excluded, by proofs and motions in turn, or readmitted. From 120 s, five nodes are killed each
minute and restarted 30 s later, seven times. One more is down from 120 to 420 s, and two are paused from 335 to 355 s.

| Seconds | p50 / p99 / max, ms | View changes |
|---|---|---|
| 0 to 120, churn only | 93 / 260 / 516 | 0 |
| 120 to 520, with outages | 90 / 212 / 807 | 40 |
| 520 to 600, churn only | 91 / 182 / 479 | 0 |
| All | 90 / 216 / 807 | 40 |

- Churn alone misses the target. The outages raise only the maximum.
- The check of 1,201,174 entries found no violation, balances were conserved, no node crashed, and all 151 ended on one history root.
- Median / leader: 0.32 / 0.38 cores, 72 / 62 MiB, and 8.4 / 108 Mbit/s. No node sent over 138 Mbit/s in any second.
- A node voted again 2 to 3 s after an outage of 30 s, and 8 s after missing 100 epochs. That node reached 399 MiB, and no other exceeded 142.

## The changes at 300 voters

The first version had a [livelock](#the-livelock) at the first leader change. These changes (30fae87, 056c618, 023f72f) ended it together.
They were not measured one by one.

- Blocks start small in each view, at 96 KiB, and grow to 384 KiB.
- A repair waits for the transfer, and never copies a large block to every voter.
- A node broadcasts overdue work at most once per timeout.
- Timeouts and handover requests go to a collector first, and to every voter only if the view outlasts that.
- The timeout backs off faster after large blocks.

The simulator found one bug in them: a node that had timed out alone never broadcast its overdue work.

With those changes, the options for routing were compared on 300 one-core machines at peak load, over seconds 3 to 15 of one run each.

| Votes | Forwarded work | Window | p50 / p99, ms |
|---|---|---|---|
| To the leader | to the leader | | 717 / 1,475, at 3.3 blocks a second |
| Combined by relays | to the leader | 3 | 391 / 1,016 |
| Combined by relays | to the leader | 1 | 259 / 399 |
| Combined by relays | to the leader | 2, with an interval of 90 ms | 264 / 457 |
| Combined by 9 relays | to the leader | 3 | 274 / 490 |
| Combined by relays | light work through relays | 1 | **223 / 346** |
| Combined by relays | light work through relays | 2 | 322 / 954, including a late node's handover |

With 9 relays the leader's machine stayed saturated at half the bytes, which showed that its 2,000 forward messages a second were the limit.
One further run was void, because it reused a genesis while old nodes were still up. All nodes rightly reported lost data.

The final run (023f72f) passed a term handover, a leader killed at 40 s and an exclusion at 50 s with p50 202 and p99 651 ms over 60 s. All 120,200
batches were answered, with no violation. No node sent over 167 Mbit/s in any second.

## 1,000 voters (023f72f)

Neither run is the intended test, which has peak load, a killed leader and an exclusion together. The tunnels between some pairs of machines
were broken throughout: at each check, 24 to 55 machines were reported with missing links.

| | First run | Second run |
|---|---|---|
| Load for 60 s | 1,213 batches/s; one of three clients missed the start time | peak |
| Voters that never ran | 1 | 26; 25 of them had not received the updated start time |
| Leader killed | at 40 s | no; the load started after the script's time for the kill |
| Exclusion at 50 s, applied after | 387 ms | 466 ms |
| p50 / p99 / max, ms | 359 / 5,726 / 6,803 | 1,365 / 14,795 / 17,678 |
| Answered; unanswered; violations | 72,790; 0; 0 | 120,154; 0; 0 |
| Longest time without a receipt | 2.4 s | 1.5 s |
| Node's CPU, cores: median / leader | 0.13 / 0.21 | 0.15 / 0.22 |
| Memory, MiB: median / largest | 114 / 148 | 149 / 197 |
| Sent, Mbit/s: median / busiest leader / any node in one second | 2.3 / 163 / 277 | 2.6 / 211 / 338 |

In the first run, p99 was 549 ms from 15 to 39 s, 3.0 s in the second of the kill, and below 1 s again from 43 s. It was 3.2 s at the exclusion,
and 6.8 s during view changes in the first 10 s. In the second run, all 974 running nodes ended on one history root, five of them still recovering.
Its latency followed the leader:

| Seconds | Steal time of the leader's machine | Blocks a second | Leader's Mbit/s | p50 / p99, ms |
|---|---|---|---|---|
| 2 to 29 | 30% | 2.8 | 211 | 2,540 / 15,925 |
| 35 to 49, the next leader | 4% | 6.6 | 173 | 358 / 770 |
| 50 to 60, the next epoch | 31% | 3.7 | 179 | 1,434 / 5,997 |

The slow leaders' machines had no idle time, although the node process used about 0.2 cores. Each slow interval also began with a backlog from a
leader change, so the data does not say whether the steal time caused the backlog or resulted from it. The first slow leader kept its view for 27 s.
Later changes to the order of queues and to the first blocks of a view (c1c1311, 5aafc24) have not been measured at this size.

## 1,000 voters, four on each machine (6b18678)

No run on 1,000 machines combined peak load, a kill and an exclusion, and the budget did not allow another. This run had 250 machines of 4 cores,
and all 1,000 voters started. The leader was killed at 25 s, and a bank was flagged with a proof at 40 s. It is not in the plot.

| Seconds | p50 / p99 / max, ms | Answered; unanswered; violations |
|---|---|---|
| 0 to 60 | 284 / 1,706 / 3,367 | 120,154; 0; 0 |

- In most seconds p99 was 370 to 450 ms. It was 1.5 s at the kill and at the exclusion, and up to 2.7 s during 12 view changes before the kill.
  I did not trace those; voters that finish their start late ask for two each.
- The 999 running nodes ended on one history root. Sixteen were still recovering, and about ten machines had broken tunnels.
- Median / leader: 0.16 / 0.31 cores, 142 / 110 MiB, 2.3 / 179 Mbit/s. The busiest leader averaged 202 Mbit/s, and a relay sent 270 in one second.

## The first version

Here votes went directly to the leader. Machines had 2 cores, except that 149 of the 300 had 1 core, alternating in leader order.
At 151 voters the median round trip was 2.5 ms and the median sync 5.9 ms.

### Without faults (f9abc1a)

| Voters | 31 | 151 | 300, the first 29 s |
|---|---|---|---|
| Signatures; routing | Ed25519; votes to all | BLS; 12 relays | BLS; 17 relays |
| p50 / p99 / max, ms | 28 / 60 / 118 | 121 / 175 / 389 | 176 / 250 / 565 |
| Unanswered; violations | 0; 0 | 0; 0 | 0; 0 |
| View changes | 1, as the 30 s term ends | 1, likewise | 0 |
| Blocks a second | 100 | 26 | 17 |
| Node's CPU, cores: median / leader | 0.25 / 0.33 | 0.25 / 0.38 | 0.21 / 0.36 |
| Machine's CPU with tunnels: median / leader | 0.97 / 1.33 | 0.46 / 1.38 | 0.42 / 1.34 |
| Memory, MiB: median / leader | 32 / 30 | 43 / 50 | 58 / 70 |
| Sent, Mbit/s: median / busiest follower / leader | 8.2 / 9.0 / 298 | 0.23 / 28 / 104 | 0.19 / 38 / 147 |
| Messages a second to the leader | 7,500 | 9,800 | 12,200 |

Every leader here had 2 cores. At 151 and 300 voters a batch takes three block times, because the window is 1. The leader's machine
spends about a core outside the node process at every size, which points to its tunnel as the limit on the block rate. No profile confirms that.

An earlier run of 151 voters (55773fe) gave p50 129 and p99 332 ms, with nothing unanswered and no violation. One machine had
broken tunnels, and was replaced before the other runs.

### 151 voters during churn (55773fe, before state sync)

The schedule of faults is the one above.

| Seconds | p50 / p99 / max, ms | View changes |
|---|---|---|
| 0 to 120, churn only | 120 / 246 / 514 | 0 |
| 120 to 520, with outages | 122 / 289 / 1,335 | 68 |
| 520 to 600, churn only | 112 / 209 / 444 | 0 |
| All | 120 / 268 / 1,335 | 68 |

- The check of 1,201,174 entries found no violation, balances were conserved, no node crashed, and all 151 ended on one history root.
- Median / leader: 0.26 / 0.38 cores, 67 / 59 MiB (the largest node 99), and 5.5 / 106 Mbit/s.
- A node voted again 3 to 9 s after an outage of 30 s, and 33 s after missing 100 epochs.
- The worst second followed an epoch whose first leader was still catching up. The next leader sent 395 Mbit/s and was
  replaced too. This resembles the failure below, but it ended within 3 s.

### 300 voters (f9abc1a)

The leader is killed at 40 s, and a bank is flagged with a proof at 50 s.

| Load | p50 / p99, ms | Unanswered | View changes | Violations | Exclusion |
|---|---|---|---|---|---|
| Peak, 60 s | 1,056 / 39,256 | **58,905** of 120,200 | 113 | 0; balances could not be read | never decided |
| 500 batches/s, 60 s | 167 / 1,051 | 0 | 7 on the median node, at most 13 | 0 | after 286 ms |

At 500 batches/s, the median node used 0.19 cores, 54 MiB and 0.5 Mbit/s. A 2-core leader used 0.35 cores, 63 MiB and 41 Mbit/s, and
made 22 to 26 blocks a second. A 1-core leader made 9, with a p50 near 310 ms. No node sent over 92 Mbit/s in any second.

#### The livelock

At peak load it began with the ordinary end of the first leader's term, before any fault. No entry committed from 34 s to the last
sample at 125 s, although the clients had given up at 70 s. Views lasted 0.6 to 1.3 s, and only empty blocks committed. Two nodes
named themselves leader at 39 s, so both were killed. The logs and counters show four effects:

1. After the view's empty first block, the leader proposes the backlog, up to 1 MiB, to 17 relays. It repeats the block after a quarter of
   the timeout, and then sends it directly. Leaders sent up to 2,100 Mbit/s by their counters, against 147 before.
2. Every node forwards its backlog to each new leader, which received 300 to 600 Mbit/s.
3. Every node broadcasts overdue work about 11 times a view, so the median node received 5,400 messages a second instead of 92.
4. Voters complain of overdue work one timeout after the view starts. The timeout stayed near 500 ms for 37 views and near 1 s for
   about 50 more, because quick view changes double it only every f / 2 views.

To isolate the first effect, peak load was repeated with `target_block_bytes = 131072`. **The livelock remained**: one node's samples
show over 40 view changes and 2,751 entries from 31 to 69 s. That run ended before its history check, and two machines had tunnel
faults. So a smaller block is not sufficient, and the other three effects were not isolated.
