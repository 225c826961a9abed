# A batch that was refused as late settles after a reset of time

**Found by** a model tester of suspected wrong answers, once on real processes. [time-reset.md](../time-reset.md) had listed it as a limit.

**Symptom.** While ledger time is days ahead, a batch that a library has signed is outside its date window. After `reset-time` the same bytes are valid again
until they expire, and anyone who kept them can have them ordered. The libraries report the refusal as an unknown result. But `submit` or the gateway may have
reported the same content as expired, and a sender that then pays under a new id without the same UETRs pays twice.

**Cause.** Only `history_check` tells the ledger that a batch was signed before a reset. `submit` and the gateway set it; the libraries sign offline, and do not.

**Fix.** The wrong answer is the final refusal, so `submit` and the gateway withhold it if the date window is still open by the local clock and by that of the first
node to answer. `submit` exits 5, and the gateway holds the payment and pays it after the reset, or reports the copy's receipt.

**First attempt.** The local clock alone also covered the time before the voters' clocks are corrected. But a gateway whose clock is a year behind sees the same,
and must refuse: `local_clock_decides_no_result_and_no_deletion` failed.

**Second fix.** While either clock was ahead too, the refusal was still given. Now `submit` and the gateway first record it on the ledger, in a batch without transfers
whose id derives from the refused id and date. After a reset, the ledger orders no batch with that id and date unless it has a `history_check`, which shows that it was
signed after the reset. So a library's copy cannot settle, and the runbook's deliberate resubmission can. The duplicate table holds the record, so the state has no new field.

| Option | Why not |
|---|---|
| After a reset, require `history_check` of every batch that the wrong time made late | It refuses every batch of a library, of any release, until real time has reached the wrong one. |
| Refuse the batches that expire within the default validity of the reset | A longer validity passes, and a shorter one is refused wrongly. |
| Let the libraries set `history_check` | Signing would need a fresh read, a batch would end at midnight, and one repeated UETR would reject all its transfers. |
| Order the late batch itself as expired | It would use up the id, which a sender keeps when it corrects the date. |

**A regression.** A model tester of late payments resubmitted the file, which settled with derived UETRs. A library's retry was then refused with the advice to use another id, and paid twice.
The rule now skips a batch whose id is taken, since it can only be a conflict, from which the libraries find the receipt. The rule's test failed before that.

**Cost.** Each refusal of a date that is over five days old adds an entry and takes a commit, since nothing shows whether the clocks are right. In a halt, past the allowance
or without the payment key, that payment stays pending. A window that ended before 2026, and a ledger before rules version 3, get no record.

**Tests.** `ledger_time_that_is_ahead_causes_no_final_date_refusal`, and the exit code in `the_runbook_recovers_from_a_ledger_time_that_is_a_year_ahead`, fail without the first fix.
`a_batch_refused_under_wrong_clocks_does_not_settle_after_the_reset` was the known issue's test, in which the copy settled. The rule has
`a_late_refusal_blocks_only_its_id_and_date_without_a_new_history_check` and, in the reference, `a_late_refusal_outlasts_a_reset`.
Each was later run with its part disabled, and failed: the gateway's test without the hold, the record or the rule, the rule's test without the rule or its exception for a taken id, and the reference's without its check.
