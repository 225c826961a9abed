# A batch that was refused as late settles after a reset of time (open)

**Found by** a model tester of suspected wrong answers, once on real processes. [time-reset.md](time-reset.md) had listed it as a limit.

**Symptom.** While ledger time is days ahead, a batch that a library has signed is outside its date window. After `reset-time` the same bytes are valid again
until they expire, and anyone who kept them can have them ordered. The libraries report the refusal as an unknown result. But `submit` or the gateway may have
reported the same content as expired, and a sender that then pays under a new id without the same UETRs pays twice.

**Cause.** Only `history_check` tells the ledger that a batch was signed before a reset. `submit` and the gateway set it; the libraries sign offline, and do not.

**Why it is open.** A library that signs the same batch after the reset produces the same bytes, and that batch must settle. So no rule of the ledger can
separate the two. These options were considered, and none was built:

| Option | Why not |
|---|---|
| After a reset, require `history_check` of every batch that the wrong time made late | It refuses every batch of a library, of any release, until real time has reached the wrong one. |
| Refuse the batches that expire within the default validity of the reset | A longer validity passes, and a shorter one is refused wrongly. |
| Let the libraries set `history_check` | Signing would need a fresh read, a batch would end at midnight, and one repeated UETR would reject all its transfers. |

A sender is safe if it keeps the batch id and date after the reset, or the UETRs, or if it sets `history_check`.

**Test.** `known_issue_a_batch_without_a_history_check_stays_late_after_a_reset` in the ledger's `time_resets.rs` is expected to fail.
