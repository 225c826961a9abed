# After an upgrade in a halt, the gateway checked no payment

**Found by** a model tester, in the unreleased change that records a journal's withdrawals again for a new payment key.

**Symptom.** With one withdrawal in its journal, a gateway that was upgraded in a halt left a late payment pending, and `/healthz` was 503 with the false cause `history_not_read`.

**Cause.** A converted journal knows no payment key, so it records its withdrawals again. A halt refuses that entry, and the error ended the round before its checks.

**Fix.** The round goes on without a key, as in an outage of an HSM. Only while a due payment waits for its signature is `/healthz` 503, with `cancellations_not_recorded`.

**Cost.** A healthy gateway no longer proves that the records are on the ledger. Its first signature still does.

**Test.** `withdrawals_that_a_halt_leaves_unrecorded_block_only_signatures` failed without the fix.
