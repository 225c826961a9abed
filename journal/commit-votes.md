# When a commit vote leaves

All figures are in ms, simulated with 31 voters on five sites at 2,000 batches/s, for four seeds (`crates/sim/run tail`).

## Before a timeout

In the storm drill no block committed for 945 ms. Each accused leader's block needs three one-way delays. The flag and the complaints ended its view after two, between the prepare certificate and the commit vote, four times in a row.

A voter now delays its timeout until it has cast the commit vote on the block that it had prepared last. The block and the deadline are chosen once, or a leader would extend the wait with new blocks. There is no wait once a timer has expired, since the leader has then had its time.

A timeout at once on a proof against the leader was worse in the prototype (523 to 1,045, against 511 to 530): the flag overtakes the cut at some voters, and that block loses its quorum.

## After the last block

Between sites a commit vote waits for the next prepare vote's packet. After a view's last block, and after a closing block, none comes, so the vote waited for the packet spacing. It now leaves at once while the voter has prepared a closing block, or delays its timeout. The prototype's rule, at once whenever no later block is prepared, gained the same (156 to 190 at an epoch change) and also acts at the end of every burst, where it only adds packets.

| Longest wait | Before | With both changes |
|---|---|---|
| A planned handover | 128 to 140 | 124 to 130 |
| An epoch change | 169 to 205 | 176 to 184 |
| The storm, banks that are not accused | 1,848 to 2,030 | 1,973 to 2,629 |

**Alone, the delayed timeout makes the storm worse.** Each wave's block now commits, so there are four epoch changes instead of two, and each dropped the lanes and their windows. It gains only with lanes that outlast an epoch. With those, the storm's longest wait is 527 to 545, and an epoch change's 127 to 130.

## Always at once

With `prompt_commit`, no commit vote waits for a packet: p50 falls from 73.7-74.8 to 70.9-72.4, and p99 from 81-84 to 79-80. It costs up to one more packet for each block and peer, and [lanes.md](lanes.md) found it slower where packets are costly. [Five sites](where-time-goes.md#question-4) did not confirm it, so it was deleted, with `lane_broadcast`. Commit 759a4c6 has both.
