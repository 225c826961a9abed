# 31, 151 and 300 voters on separate machines

| Target | Result |
|---|---|
| 151 voters, ten minutes of churn at peak load: no violation | met: 199 epochs, 1,200,975 batches, none unanswered |
| The same: p99 150 ms | **missed**: 268 ms, and 175 ms without faults |
| 300 voters at peak load through a leader failure and an exclusion | **failed**: a livelock at the first leader change. At a quarter of the load they pass. |
| 1,000 voters: p99 1 s | not run; [estimated](#estimate-for-1000-voters) to fail |

![Latency, CPU and bytes sent per node against the voter count](../docs/scale.svg)

`benchmarks/plot-scale > docs/scale.svg` draws the plot.

## Setup

Each voter has its own machine, at one site. They are virtual machines whose traffic passes through software tunnels on their
own cores, so messages cost more than on a real network, and speeds vary between machines and runs. They have 2 cores (AMD EPYC with
AVX-512 IFMA). At 300 voters the sizes are mixed: 149 have 1 core, alternating in leader order. At 151 voters the median round trip
was 2.5 ms and the median sync 5.9 ms. Three further 4-core machines send the load. All runs together took 193 core-hours.

Settings are the defaults, and peak load is 2,000 batches/s of 10 transfers. Each run was made once, on a new ledger.

```sh
meridel-lab create --directory cluster --hosts "$HOSTS"
meridel-lab node --config cluster/banks/$BANK/node.toml       # on each voter's machine
meridel-lab bench --cluster cluster --banks "$EVERY_THIRD_BANK" --start-at-ms "$START_MS" \
    --duration-s 30 --rate 2000 --lookahead-mib 128 --record $CLIENT.json
meridel-lab merge *.json
```

The first client adds `--churn-interval-s 3` for the churn, and `--fault 50:flag_with_proof:100` at 300 voters. A script on each
machine sent the signals, and read `/proc` and the node's counters once a second. Bytes are `peer_bytes_sent`. A leader's
figures cover the seconds in which it led.

## Without faults (f9abc1a)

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

## 151 voters during churn (55773fe, before state sync)

Every 3 s for 600 s a bank is excluded, by proofs and motions in turn, or readmitted. From 120 s, five nodes are killed each
minute and restarted 30 s later, seven times. One more is down from 120 to 420 s, and two are paused from 335 to 355 s.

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

## 300 voters (f9abc1a)

The leader is killed at 40 s, and a bank is flagged with a proof at 50 s.

| Load | p50 / p99, ms | Unanswered | View changes | Violations | Exclusion |
|---|---|---|---|---|---|
| Peak, 60 s | 1,056 / 39,256 | **58,905** of 120,200 | 113 | 0; balances could not be read | never decided |
| 500 batches/s, 60 s | 167 / 1,051 | 0 | 7 on the median node, at most 13 | 0 | after 286 ms |

At 500 batches/s, the median node used 0.19 cores, 54 MiB and 0.5 Mbit/s. A 2-core leader used 0.35 cores, 63 MiB and 41 Mbit/s, and
made 22 to 26 blocks a second. A 1-core leader made 9, with a p50 near 310 ms. No node sent over 92 Mbit/s in any second.

### The livelock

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
faults. So a smaller block is not sufficient, and the other three effects were not isolated. No fix has been measured.

## Estimate for 1,000 voters

This is a linear extrapolation from two points, 151 and 300 voters, and not a measurement.

| | Estimate |
|---|---|
| Without faults, 2-core leader | blocks of 150 ms, p50 430 ms, p99 600 ms |
| Without faults, 1-core leader, 2 to 3 times slower as at 300 voters | p99 1.2 to 1.8 s, if it holds the rate |
| Sent without faults | the leader 175 Mbit/s (20 relays), a relay 105 Mbit/s |
| Through a leader change at peak load | the livelock above, with over 200 Mbit/s from each leader |

The first bottleneck is the view change under a backlog, whose messages grow with n². The second is the leader, which receives 2n votes
for each block through one machine. Relays that aggregate votes would reduce that to about 40 messages.
