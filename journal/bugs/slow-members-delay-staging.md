# One slow member delayed every staged batch

**Found** by a model tester of [the fix for large batches](large-batch-without-lanes.md), on real nodes. That fix caused both faults.

| Symptom | Cause | Fix |
|---|---|---|
| While an origin uploaded 1.6 MB at 1 Mbit/s, another bank's 80 kB waited 15 s. | The leader awaited one download at a time. | Another origin's download starts if those in progress stay below 500 kB/s together, up to four at once. |
| With one voter at 3 Mbit/s, p99 rose from 1.2 s to 7 to 10 s. | For each batch, the leader waited a view timeout beyond the quorum for that voter. | It waits at most as long as the quorum took. |

**Cost.** More voters may fetch a whole block by catch-up. Four origins that all upload slowly, or a liar that sends at just over 500 kB/s, still delay the others' large batches.

**Tests.** `a_slow_origin_does_not_block_the_staged_batches_of_others` and `a_slow_voter_does_not_delay_every_staged_batch` fail without the fixes.
