# Hubs and trees: one data path for any number of voters

Trees lost on 151 machines and [were deleted](relays-option-c.md). 766001fb is the last commit with them.

**Problem.** Lanes need a packet between each pair of voters for each block, so above 64 voters a second path sends everything through the leader. That path has several known issues, and branches all over the replica.

**Design.** Keep lanes among at most 40 hubs, and hang the other voters below them. In a packet-level model that was fitted to real machines, p50 / p99 in ms at 2,000 batches/s on five sites:

| Design | 151 voters | 300 | 1,000 |
|---|---|---|---|
| Relays, as today | 213 / 259 | 399 / 491 | 4,805 / 6,510 |
| Lanes between all voters | 186 / 252 | 1,455 / 2,286 | |
| Relays with a narrower tree, aggregated votes and paced blocks | 140 / 166 | 247 / 299 | 322 / 390, but 2,812 with a leader of half the speed |
| **Hubs and trees** | 127 / 154 | 203 / 274 | 302 / 431 |
| The same, with a relay for each lane in each group | 143 / 179 | 235 / 309 | 320 / 451 |
| Erasure-coded blocks from the leader | 281 / 355 | 1,953 / 2,399 | collapses |

The second path is to be deleted only once trees have beaten it on 151 machines, under churn and with f silent voters. Otherwise the third row is the fallback.

## What exists

This section and the next describe the first version, which only the simulator could select. [Lanes with trees](tree-lanes.md) has what followed, and docs/protocol.md at 766001fb the rules.

| | Planned rule | State |
|---|---|---|
| 1 | The leader signs a table of parents, by site, with at most 7 children and up to two levels | **Partly.** The table is derived from the order of the members, and has one level and at most 256 voters. It follows sites only if members take turns at them, as in the simulator. Members without a vote can unbalance it. Nothing is signed or sent. |
| 2 | A new leader or epoch inherits it, and a leaf replaces an excluded hub | Yes, as a consequence of that derivation |
| 3 | Only hubs own lanes, and every origin hands off to those of its site in turn | **Partly.** Leaves hand off by the usual costs. A hub still prefers its own lane, so a busy bank's hub sends over 100 Mbit/s. Receivers do not refuse a leaf's lane. |
| 4 | Lane data and aggregates go to the hubs and the leader, without an earlier copy | Yes. The next leader gets lane data from a closing block or the owner's timeout on, not from its complaint. |
| 5 | A majority of the hubs acknowledges a small lane; 64 KiB beyond that | Yes |
| 6 | A hub assembles, then sends its children the cut with the small ranges | Yes |
| 7 | Votes go up as verified aggregates of one subtree, and certificates down | Yes, for one level. Aggregates name no sources for pulls, so a hub pulls from the leader, and catches up if it lacks a cut. |
| 8 | Signed complaints and timeouts travel like votes | No: they go to every voter. |
| 9 | Lanes outlast an epoch | Yes, also without trees |
| 10 | Paced blocks, with a window of 12 | Yes, by a fixed share of the prepare time. It does not find the interval that saturated tunnels need. |
| 11 to 13 | The leader swaps failed hubs, rotates them, and falls back to direct delivery | **No.** Two crashed hubs of four stop 13 voters. |
| 14 | Large batches spread from voter to voter | [Yes](large-batch-trees.md). Their owner still exchanges statuses with every voter. |

## Measurements

151 simulated voters, five sites, 2,000 batches/s, no link limit, no fault; p50 / p99 in ms of one run of 4 s each. [The cost of a packet](simulated-packets.md) decides the number of hubs.

| | No cost for packets | 100 us for each |
|---|---|---|
| Relays | 147 / 181 | 266 / 376 |
| 40 hubs | 106 / 139 | 170 / 299; the leader's tunnel is 0.92 busy |
| 25 hubs | 105 / 139 | 131 / 160; 0.72 |

The probes of silent peers are off with trees: leaves never hear the leader, and sent 9,334 of them in one run without a fault. With them, 40 hubs had 174 / 356 at 100 us, and 25 had 157 / 216.
At an earlier commit, with the early copy for a distant leader, 40 hubs had 103 / 121 instead of 106 / 139 without a cost, and 176 / 378 instead of 165 / 269 with it.

**Campaign.** Of 1,000 schedules with 13 voters and 4 hubs (`campaign --voters 13 --hubs 4`), 13 miss the limit on progress: seeds 42, 83, 162, 174, 218, 240, 408, 522, 844, 903, 910, 921 and 938. No other check fails.
I did not trace those 13; faulty hubs that nothing replaces are the expected cause. In an earlier run one seed failed `HighestCertificate` after a restore from an old disk. The checker had seen the hub's own vote only later, in a certificate; it now records it from the aggregate.
An aggregate can leave after its sender's timeout, so the checker did not test a hub's own votes against its fence and its timeouts; it [does now](tree-repairs.md).

**Scenarios.** With `MERIDEL_SIM_HUBS=4`, 315 passed and 46 failed; one had not ended after 330 s. Many assume that a chosen node owns a lane or hears every vote, or put a whole load on four hubs. I traced only the one on clocks, whose jump of time now precedes a commit.
Look first at `the_monitor_convicts_an_equivocating_leader_and_a_double_voter`: no proof arose, perhaps because the adversary does not edit a child's cut, or because hubs compare no aggregates. The known issue on large batches and saturated processors did not show with trees, which forward every batch over 8 KiB; that may be its fix.

**A hub that forges its children's cuts** cost no view and got nobody muted, but its children's clients waited up to 1.1 s for pulls. Only a swap will end that.
