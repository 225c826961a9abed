# A large lane filled its owner's uplink in bursts

**Found by** `no_kept_strategy_does_lasting_damage`, which began to fail for `large-batch-flood` when a new chain id changed the order of leaders.

**Symptom.** While the leader carried large batches on 20 Mbit/s, the p99 of small ones rose each second, from 91 to 367 ms.

**Cause.** The owner sent a whole window to every voter at once, and the next only after a quorum had answered. The queue had drained by then, so the newest
samples of the delay were near 0, and the window grew from 2.5 to 44 kB: bursts of about 140 ms in front of cuts and votes.

**Wrong guess.** The window's target follows the block interval, which queues lengthen. A fixed target changed little: the worst of 12 seeds was 3.2 times the
fault-free p99, against 3.4.

**Fix.** A packet carries at most a quarter of a large lane's window, so the queue stands and is measured. Simulated, with 13 voters and 12 seeds:

| Packets for each window | p99 under the flood, in multiples of the fault-free one | p50 of 2,000 transfers on 31 voters, 100 and 10 Mbit/s |
|---|---|---|
| 1 | 1.3 to 3.4 | 573 and 3,421 ms |
| 2 | 1.1 to 1.4 | 572 and 3,305 |
| **4** | 1.1 to 1.4 | 590 and 3,093 |
| 6 | 1.1 to 1.3 | 650 and 3,093 |

**Elsewhere.** A small lane takes a batch only when its window has room. It was left unchanged.

**Test.** `no_kept_strategy_does_lasting_damage` in `search.rs`, unchanged.
