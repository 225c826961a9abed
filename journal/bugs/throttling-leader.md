# Without lanes, a leader could throttle a few banks for its term

**Found by** a [model's review](../review-of-restored-tests.md), which restored the strategy `throttled-forwards` for the handoffs that now carry batches.

**Symptom.** Faulty leaders take one batch every 162 ms from a few nodes. With 13 simulated voters, p99 stayed at 0.4 to 2 s in nearly every one of 14 seconds, against 0.15 s. Every leader serves the other banks in time.

**Cause.** A throttled bank's backlog is refused, so its oldest batch mostly stays within the three timeouts that allow for a queue at the leader. Fewer than f + 1 voters are affected, so only a handover could end the view.

**Fix.** Only a full block shows such a queue. While blocks are under 4 KiB, a small batch that none has is late after 0.6 timeouts and the round trip to the leader, and its origin requests a handover. That needs evidence that the network is not the cause:

- The last commit was quick, no backoff remains, and no peer is ahead.
- The origin's pings show no queue.
- The wait exceeds the time that its open batches would take on an uplink of 0.5 Mbit/s, and two block intervals.

With `throttled-handoffs`, 23 of 24 seeds replace all three faulty leaders within 6 s, and the last second's p99 is the usual one. The other seed's victims send too little for a wait over 281 ms. Before, 8 of 12 seeds had a last second of 0.7 to 1.4 s.

| Attempt | Result |
|---|---|
| The limit while blocks are small, without that evidence | 65 correct voters no longer recovered from a pause or an overload: waits of 8 and 17 s |
| No allowance for the uplink | A correct bank on 1 Mbit/s replaced a correct leader at four of five rates |
| An allowance for the batches that have been proposed, or have committed in the last second | It did so at one or two rates, because its link was busy as a relay's |
| No allowance for the block interval | A model that tested the real programs had 43 view changes in 25 s with `block_interval_us = 150000`. `a_long_block_interval_does_not_replace_a_correct_leader_without_lanes` fails without it. |
| The allowance added to the limit | Two of 12 seeds still had a slow sixth second |

**Remaining.** A leader whose accomplices keep its blocks full looks like a correct one with a queue, and has the regular three timeouts. A block does not name the origins of its batches, so a voter cannot check that they had equal turns.
Counting debtors instead would accuse a correct leader when one bank submits through many nodes.

**Tests.** `a_leader_that_throttles_a_few_banks_is_replaced_without_lanes` was the expected failure, and has the same seeds and limit. `a_bank_with_a_slow_uplink_does_not_replace_a_correct_leader_without_lanes` fails without the allowance.
`known_issue_a_leader_throttles_a_few_banks_behind_full_blocks` shows the remainder, with a bound of 3 s.
