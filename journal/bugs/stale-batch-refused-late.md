# A stale batch that never reached the leader was refused late

**Found by** a model's review of changed tests. `a_batch_that_becomes_stale_is_refused_before_it_is_overdue` had stopped dropping the batch on its way to the leader.

**Symptom.** With the drop restored, the batch had no answer within half a view timeout.

**Cause.** The outbox checked an entry against the ledger only once it was old enough to be overdue.

**Fix.** It checks from the time at which the entry is late. Half that time was too early: `an_origin_answers_a_skipped_batch_only_when_the_skip_has_committed` failed.

**Cost.** The scan of up to 32 entries in a tick looks up younger ones.

**Test.** `a_stale_batch_that_never_reaches_the_leader_is_refused_before_it_is_overdue` in `fault_cases.rs` is the original test. It failed without the fix.

The same review named `a_detached_node_admits_batches_only_while_its_ledger_is_recent`, whose limit had gone from 2 s to 4 s. The limit counts from a submission
that is over 2 s old when the fault ends, so 2 s could never pass. It is now 1 s from the end of the fault.
