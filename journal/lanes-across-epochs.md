# Lanes that outlast an epoch

**Problem.** Each boundary dropped all lanes. Origins placed their batches again, into send windows that had restarted at 4 kB. In the simulated storm of accusations the slowest batch of 0.4.0 spent 2,366 of its 2,634 ms outside any lane.

Figures are the longest wait in ms, of four seeds of [tail runs](../docs/simulation.md#tail-runs) at peak load on 31 voters.

| Design | Storm with 60 ms links: other banks; accused banks; refusals | Epoch change on five sites |
|---|---|---|
| 0.4.0 (prototype's runs) | 2,138-2,629; 1,735-3,651; 1,547 in one run | 178-189 |
| Keep only the send windows (prototype, one run) | 1,693 | 160 |
| Restart lanes, with [windows that ramp](windows-follow-load.md) | 1,568-1,624; 2,258-3,782; 203-1,077 | 169-285 |
| **Keep the lanes** | 1,090-1,264; 1,712-1,799; 0-5 | 138-139 |

The last row includes three small rules, whose gains the prototype measured: no handoff to a voter with a pending proof, and blocks for an excluded member whose reported epoch is up to eight behind (accused banks 3,689 to 1,991, and 1,243 to 740).
An excluded bank's handoff window also starts at twice its open bytes; that was not measured alone. What remains of the storm is its view changes.

## Choices

- **A restart is the default.** Only the commit of a closing block issues a permit, for the next epoch alone. A state sync, a replay or a change of the data path needs no rule of its own.
- **A job names its lane by a generation that is unique in the node.** The prototype translated indexes, and had to restart if a job spanned two boundaries.
- **A status of an earlier epoch reports no loss.** Its sender has deferred the newer data, and a rewind would send a window twice.
- **Parked batches and replaced versions of lanes are dropped.** Their origins, or a pull, supply them.
- **Nodes need not agree.** One that restarts its lanes is, to the others, a restarted voter. Each voter asks for statuses at a boundary, which shows that within a round trip.

`no_lane_outlasts_a_replaced_payment_key` holds two batches in every lane behind the closing block. Mutant 29 ignores the key, and they commit.
