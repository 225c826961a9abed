# A batch that was refused as late settles after a reset of time (partly open)

**Found by** a model tester of suspected wrong answers, once on real processes. [time-reset.md](time-reset.md) had listed it as a limit.

**Symptom.** While ledger time is days ahead, a batch that a library has signed is outside its date window. After `reset-time` the same bytes are valid again
until they expire, and anyone who kept them can have them ordered. The libraries report the refusal as an unknown result. But `submit` or the gateway may have
reported the same content as expired, and a sender that then pays under a new id without the same UETRs pays twice.

**Cause.** Only `history_check` tells the ledger that a batch was signed before a reset. `submit` and the gateway set it; the libraries sign offline, and do not.

**Fix.** The wrong answer is the final refusal, so `submit` and the gateway withhold it if the date window is still open by the local clock and by that of the first
node to answer. `submit` exits 5, and the gateway holds the payment and pays it after the reset, or reports the copy's receipt.

**First attempt.** The local clock alone also covered the time before the voters' clocks are corrected. But a gateway whose clock is a year behind sees the same,
and must refuse: `local_clock_decides_no_result_and_no_deletion` failed.

**What stays open.** While either clock is ahead too, the refusal is given, and the ledger cannot enforce it. A library that signs the same batch after the reset produces the same bytes, and that batch must settle. So no rule of the ledger can
separate the two. These options were considered, and none was built:

| Option | Why not |
|---|---|
| After a reset, require `history_check` of every batch that the wrong time made late | It refuses every batch of a library, of any release, until real time has reached the wrong one. |
| Refuse the batches that expire within the default validity of the reset | A longer validity passes, and a shorter one is refused wrongly. |
| Let the libraries set `history_check` | Signing would need a fresh read, a batch would end at midnight, and one repeated UETR would reject all its transfers. |

A sender is safe if it keeps the batch id and date after the reset, or the UETRs, or if it sets `history_check`.

**Tests.** `ledger_time_that_is_ahead_causes_no_final_date_refusal`, and the exit code in `the_runbook_recovers_from_a_ledger_time_that_is_a_year_ahead`, fail without the fix.
`known_issue_a_batch_refused_under_wrong_clocks_settles_after_the_reset` shows the rest on real processes.
