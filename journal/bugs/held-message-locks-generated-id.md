# A held message locked a generated id

**Found by** a model tester of payments. A `NONREF` payment to another bank got DU01 for an id that its sender never chose.

**Cause.** The id covers no creditor, and only ordered batches made the gateway skip one.

**Fix.** Pending messages with other transfers do too. The journal stores the skip, since a retry must not return to an id that has become free. The first fix
jumped to the stored id, past a withdrawal, which a second tester then had paid. Each id is now visited.

**Cost.** One record for each skip.

**Tests.** `held_message_locks_no_generated_id`, `withdrawal_outlasts_a_refusal_under_the_next_generated_id`. The first failed before the first fix, and the
second on it.
