# After a lost journal, a retry without `batch_id` got 422, and the first request settled

**Found by** a model tester of the gateway.

**Cause.** A new journal revokes lost signatures before a refusal only if the parser returns a batch. It returns none if `batch_id` or `date` is missing, or if a parameter contradicts the file, although the same bytes are valid with other parameters.

**Fix.** Such a rejection is marked, and the revocation precedes it if the file has any identifier. A copy that was ordered first is then found by that identifier, as with an intact journal.
Revoking before every unreadable message was rejected: no journal can have signed most of them, and their answer must also come in an outage.

**What stays.** No journal can recognize a file with neither a batch id, a UETR nor a transaction id. Its refusal now says that an earlier request may have been paid.

**Test.** `new_journal_revokes_lost_signatures_before_it_refuses_a_retry_with_other_parameters` failed before the fix.
