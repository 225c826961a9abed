# A restore under 0.5.0 renewed `daily_amount` after an upgrade on that day

**Found by** the [randomized test](../stopped-payment-tests.md), in 7 of 192 seeds from 0.5.0.

**Cause.** That release scans the batches of a replaced journal without their totals, and its mark of a restore ends with the first refusal. So the conversion could not tell that any usage was missing.

**Fix.** Every converted journal has a usage gap for the day of its last scan. The journal of 0.5.0 does store the position of its last foreign debit, or of its own creation. If that is on this day, the first charge is provisional,
and the gateway reads the day's entries up to that position again. A batch counts if the journal has no claim for it. The restore procedure causes free retries that claim such batches, and each counts for its own token.
At first it counted for every token. Only an estimate of time tells it from an unlimited token's own payment, and a model tester had limited tokens refused when the voters' clocks differed by 2 s.

| Option | Why not |
|---|---|
| Read the day again at every upgrade | A bank without limits would wait for it too. |
| Take the totals from the index | It has amounts only for transfers with a UETR. |

**Cost.** On that day, other journals' batches count against every token. If another client has paid on it, all payments wait for that scan once, and a first payment past the limit gets 422 instead of 403. The scan was not timed.

**Test.** `daily_amount_outlasts_a_restore_under_0_5_0_and_an_upgrade_on_that_day`, seen to fail without the fix. It replaces the expected-to-fail test.
