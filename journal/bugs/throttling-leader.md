# Open: without lanes, a leader can throttle a few banks

**Found by** a [model's review](../review-of-restored-tests.md), which restored the strategy `throttled-forwards` for the handoffs that now carry batches.

**Symptom.** Faulty leaders take one batch every 162 ms from a few nodes. With 13 simulated voters, p99 stayed at 0.4 to 2 s in nearly every one of 14 seconds, against 0.15 s. Every leader serves the other banks in time.

**Cause.** A throttled bank's backlog is refused, so its oldest batch mostly stays within the three timeouts that allow for a queue at the leader. Fewer than f + 1 voters are affected, so only a handover could end the view.

**Failed.** I applied the limit for padded blocks, 0.6 timeouts, while blocks are under 4 KiB. All three faulty leaders were then replaced within 6 s on four seeds. But 65 correct voters no longer recovered from a pause
or an overload: two tests of that failed, with waits of 8 and 17 s.

**No small fix.** Any limit that applies only while blocks are small would pass the test, but the leader could evade it with an accomplice's batches, and would then look like a correct one with a busy member.
A block does not name the origins of its batches, so a voter cannot check that they had equal turns. I made no second attempt.

**One seed was too few.** The test stopped failing after unrelated changes, because seed 0 now replaces all three faulty leaders. The fault remains: on 8 of 12 seeds the last second's p99 is 0.7 to 1.4 s,
against a limit of 0.5 s. Other intervals force it less often: 100 ms on 2 seeds, 250 ms on 1, and 400 ms on none. The test now requires the same limit of all 12 seeds.

**Test.** `known_issue_a_leader_throttles_a_few_banks_without_lanes` is expected to fail. Once it passes, move its strategy to `strategies/`.
