# A false conflict after a reset of time passed execution and `audit`

**Found by** a model's review of [time-reset.md](../time-reset.md), which had accepted it.

**Symptom.** If an id was reused while ledger time was ahead, a faulty quorum could record the retry of the first, settled batch as a conflict, and `audit`
accepted the entry. Correct voters already refused to vote for it.

**Cause.** Release 0.2.0 wrote such entries, and execution could not tell them from later ones under the same rules.

**Fix.** Release 0.2.0 never ran rules version 3, so from there on `apply_ordered_item`, which checks proposals and which `audit` uses, refuses the entry.
Catch-up still executes whatever a quorum has certified, so a difference between duplicate tables cannot stop it. The entries of 0.2.0 stay valid.

**Cost.** A change of the rules.

**Test.** `rules_version_3_executes_no_retry_as_a_conflict` in the ledger's `time_resets.rs`. It failed without the fix.
