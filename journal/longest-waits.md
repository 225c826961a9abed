# The longest waits, and why some miss their targets

`benchmarks/tail` measures them with 31 voters on real processes, and `crates/sim/run tail` in the simulator. Waits are in ms, and d is the one-way delay.
The real figures are of one run each, on a machine with a load average of 90 to 140. They include the bank of a failed node.

| Case | Target | 0.4.0, real | Now, real | Now, simulated |
|---|---|---|---|---|
| Leader killed | 200 | 163 | 155 | 201 if no connection closes |
| Leader frozen | 250 | 606 | **319** | 202 |
| Storm with proofs (d = 60): other banks; accused ones, in fault-free medians | 2; 4 | 3,195 ms, or 11 | 1.93; 2.87 | 1.7-1.9; 3.0-3.8 |
| Storm with mixed flags | 2; 4 | 4,080 ms | **2.23**; 3.68 | |
| Storm with silent liars | 2; 4 | 3,408 ms | **2.63; 5.28** | 1.87 for the other banks |
| Planned handover, in longest waits of a usual second | 1.4 | 1.32-1.46 | 1.04, 1.26, **1.47** | 1.32 |
| Epoch change | 1.4 | 1.63-1.95 | 1.26, 1.28, **1.58** | 1.30 |

| Miss | Measured cause | Attempts |
|---|---|---|
| Frozen leader | The frozen node's own bank has the highest p99, 262 against 216: its client must first notice the freeze. | [Pings and reports](silent-leaders.md) took the others from about 500 to 202. A timeout at once on the reports saved a delay. |
| Storms, other banks | In both runs a wave dropped its leader's only block: the next wave met view 1 with 619 and 838 batches in flight, instead of about 400. A lost view costs 3d, for the flag, the complaints and the timeouts, which is 0.65 medians. The simulated waves come just after that block has left. | A [timeout at once on a proof](commit-votes.md#before-a-timeout) lost more blocks than it saved. [Lanes that fit the distance](stalling-owners.md#distant-sites) gained 60 ms. |
| Storm with silent liars, accused banks | Their own node answers their client and commits nothing. | A wider failover window gained 14% in a prototype. [Moving the waiting batches](slow-entry-node.md), with the changes above, took 9.5 to 5.3. |
| Handover, epoch change | No batch is proposed for 3d. The floor is 115, or 1.2 times a usual second. A usual second's longest wait varied from 110 to 150 on that machine. | [Commit votes that leave at once](commit-votes.md) and [lanes that outlast an epoch](lanes-across-epochs.md) |

An accused bank's simulated 3.8 arises if the voter that feeds it blocks is a leader whose proposals are dropped. It then needs a catch-up before it can place its batches again.
