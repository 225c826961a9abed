# Repairing the trees: swaps, a fallback and a new block

**Problem.** A failed parent takes its subtree's votes with it. Two crashed hubs of four stopped 13 voters, and 13 of 1,000 schedules with trees missed the limit on progress. The rules are in docs/protocol.md at 766001fb, the last commit with trees.

## Decisions

| Question | Chosen | Why, and what else was possible |
|---|---|---|
| Votes that went to the old parents | Each repair ends with a new block, possibly empty | Repeated votes overlap the aggregates that the hubs already hold, and an overlapping aggregate is dropped whole. A certificate covers its ancestors, so one block replaces all that. |
| The probe | The existing ping, with a report after each pong | The same report gives the site, and spreads the table to restarted nodes and to members without a vote. |
| The signature | The transport key | Safety does not depend on the table, so the signer and the HSM stay out of it. |
| The table | A list of voters for each tree | Its bounds are easy to check, and an exclusion moves nobody to another site. |
| The replacement | A leaf of the same tree | It is at the right site even before sites are measured, and no other tree notices. |
| Rotation | Only on evidence: late votes, or blames | A rotation each second was not measured. It would place batches again without any fault. |
| Complaints | Unsigned, to every voter. Timeouts go to a collector. | Signed complaints through the trees were not built. In a packet-level model they save 200 ms of 690 at 1,000 voters. |

## Measurements

151 simulated voters, five sites, 2,000 batches/s, 1 Gbit/s, 100 us for each packet, at the first version of the repair. The 37 frozen voters keep their connections.

| Fault | Hubs | Longest wait in ms, by seed | View changes |
|---|---|---|---|
| 37 random voters freeze | 25 | 1,247; 974 | 0 |
| The hubs freeze, then other parents | 25 | 733; 913 | 0 |
| The leader is killed, and its successor probes its subtree | 20 | 588 | 1 |
| The same, but the successor swaps a disconnected parent at once | 20 | 296 | 1 |

With the later limits below, the first two rows gave 949 and 905 ms, and 770 and 784 ms, without a view change. The run with 905 ms refused 80 attempts as overload, which were repeated and answered.
With 300 voters and 500 batches/s, 74 frozen hubs and parents gave 1,057 ms. A run with 1,000 voters printed nothing in 22 minutes on a shared host, so that size is unmeasured.

**Campaigns.** 13 voters with 4 hubs: no failure in seeds 0 to 999, where the first version had one. Seeds 1,000 to 1,999 ran after the checker had begun to test a parent's own votes, and had one failure (below). The longest wait after healing was 12.3 s. 25 voters with 3 hubs and two levels: none in 200.

**Attacks** (`strategies/trees/`): 61 voters, 10 hubs, 300 batches/s, 8 s, one run each. The 15 faulty voters hold the hubs and the next parents, except for the two that blame. The fault-free p99 is 97 ms.

| Strategy | p99 in ms | p99 of the median second, as a multiple | View changes |
|---|---|---|---|
| `silent-hubs`, `silent-once-promoted`, `forged-aggregates` | 260, 292, 303 | 1.0 | 0 |
| `dropped-child-votes`, `dropped-child-commit-votes`, `forged-child-cuts` | 125, 117, 168 | 1.0 to 1.3 | 0 |
| `blaming-children`, `false-blames`, `two-tables` | 126, 110, 98 | 1.0 to 1.1 | 0 |
| `withheld-hub-lanes` | 713 | 1.0 | 0 |
| `answering-hubs` | 1,269 | 1.0 | 2 |
| `dropped-certificates`, `dropped-child-cuts` | 663, 687 | 3.0, 2.9 | 1 |
| `slow-hubs` | 737 | 5.1 | 0 |
| `bad-table`, by 15 leaders in a row | 3,150 | 4.8 | 13 |

The last three rows were still slow for most of the run, because parents without proof against them are replaced one at a time. Without blames, `withheld-hub-lanes` had let 13 voters commit only 29% of their load.

## What failed

- **Swapping parents that answer, in the first probe.** A slow block looks the same, and each swap drops lanes, so it fed itself. On 151 machines one such probe swapped all 25 hubs. Those parents now get a second probe, and the limit is no longer capped at half a view timeout. `answering-hubs` pays for that: 427 instead of 251 ms at 13 voters.
- **Blames under overload.** 40 voters on 100 Mbit/s committed 16,767 of 30,000 batches with them, and 22,573 without any repair. With one swap in 10 s under overload they commit 22,079.
- **Blaming the parent for each request for catch-up.** Any false claim causes one. Only a response that brings progress counts now.
- **Regrouping by site at the first block.** On 151 machines with consecutive members at each site, that second had a p99 of 737 ms. The leader now regroups while idle. The first round trips wait behind all new connections and gave wrong sites, so a round of pings comes first.
- **Timers that assume every voter sees the first block.** Voters below a failed parent ended each view before its repair. Extending the commit timer by three quarters was not enough either. The price is that a faulty leader can hold its view for three more timeouts, and that faulty leaders in a row get no shorter limits.
- [A leaf that led lost its own vote](bugs/leader-vote-before-block.md).

## Open

- `replay 1988 --voters 13 --hubs 4` missed the limit on progress: a batch of a burst waited 5.1 s. The schedule has a window of one block, terms of 100 ms and a forking leader. The batch was first handed off after 2.8 s, and blocks had three batches. The cause is not established.
- With exactly f frozen voters and frequent pauses of the others (60 a minute each, from 10 ms to 1 s, with terms of 1.5 s), 151 voters had a longest wait of 9.3 s. Every pause then stops the quorum, and a frozen collector of timeouts costs a view timeout.
- Repairs still run where nothing has failed: 29 voters on 10 Mbit/s, at five times their capacity, swapped 11 parents in one run.
- A majority of faulty hubs can feign queues, which slows the rotation to one parent in 10 s. No strategy tests that.
