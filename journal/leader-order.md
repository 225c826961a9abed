# The order of leaders

## Problem

Up to rules 3, the leader of view v is `(v + epoch) % n`. Seven faulty voters with consecutive indexes therefore lead one after another in every rotation, and a key replacement, which appends a voter, lets them become consecutive.
Seven silent leaders cost 343 ms for the first, 135 for each further one and 70 for the last commit (simulated, 31 voters on five sites at 2,000 batches/s). In the storm drill, each new epoch also began with the voters that had just been proven guilty, because the order began again at the same indexes.

## Options

Figures are the simulated p99 of 10 s in ms, for the five worst strategies, from a prototype on 0.4.0.

| Option | Result | Decision |
|---|---|---|
| The fixed order | 1,022 to 1,290 | |
| A least view timeout of 50 ms instead of 150 | 1,015 to 1,035 | No: round trips and syncs dominate the timeout |
| Reputation on the ledger | Acts only after a failure, so the first pass is unchanged. Later passes come every 12 minutes. | No |
| A local memory that skips up to f failed leaders | A second pass falls from 1,268 to 432-558 | No: faulty lane owners can make a correct leader look stalled, and would choose who is skipped |
| A shuffle seeded by a block hash | Not built | No: about a million attempts make 7 of 31 voters consecutive |
| **A shuffle seeded by the epoch and the rotation** | 300 to 378 | Chosen. It keeps equal turns and needs no state. |

Under a uniform order, a faulty leader starts a run of 2 or more in 20% of cases, of 3 in 3.4%, and of 7 once in 594,000. A unit test checks these shares.
**A coalition that chooses its members after reading the order still gets 1.2 s in that one rotation.** No public order prevents it, since a voter can behave until its turn. Strategies are placed that way by default, so the tests still meet the worst case. `rotation_offset` places them for another rotation.

The shuffle also changes whom a strategy's placement selects after an exclusion. `forged-forward-flood`, which fills the downlinks of some honest banks, rose from a p99 of 1,592 and 1,064 to 4,171 and 2,988 (4 s, two seeds). Its worst bank waited over 3 s before too. [stalling-owners.md](stalling-owners.md#a-leader-that-floods-or-omits-an-owner) has the cause and the fix.

## Details

- The timers assume that one of any f + 1 consecutive leaders is correct, which needs distinct leaders across the end of a rotation. The last f leaders are swapped out of the next rotation's first f positions. With n > 3f no swap reaches the last f positions, so any rotation follows from two shuffles, without recursion.
- Rotation 0 of epoch 0 keeps the order of genesis. It is as public as a shuffled one, and gives a coalition no more than the one rotation that it can choose anyway. Scripts and tests that expect bank 2 to lead after the first start keep working.
- A vote needs the leader of its view, so the signer caches the current and the next rotation. Another view costs two shuffles, which is linear in n and needs no hash.
- The epoch's first rules fix the order, and the upgrade to version 4 closes its epoch. An order that changed within an epoch would give one view two leaders.

Two simulator tests had depended on the order by chance. One waited seven terms for a given leader, which can now take two rotations. The other, `catch_up_is_as_fast_if_the_peers_use_smaller_blocks`, failed if only its second crash was reported late, as the simulator does with one in four. It now waits for that report, and has 15 ms or more to spare in 16 seeds.
