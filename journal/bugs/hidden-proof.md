# A proven flag was never decided

**Found by** the simulator's campaign, in one schedule of an unreleased build. A scenario reproduces two mechanisms; that schedule itself was not rerun.

**Symptom.** A bank has signed conflicts with two keys, and a motion declares the older one stolen while a node holds a proof under each. The bank stays a voter.

**Cause.** Inline work holds one proof for each offender, and the monitor restored another when a commit voided it. That failed in two ways. A leader dropped
the voided proof while it assembled a block, before the commit, so nothing was restored. And the monitor restored from its list for operators, which keeps only
the newest flag of each source against a bank, so a repeated old flag erased the valid one.

**Fix.** The monitor keeps one undecided proof for each convicted key, and restores from those after every proof, motion and boundary, and whenever it drops a
proof. Only the committed ledger removes a proof, so an abandoned block cannot void one either.

**Elsewhere.** Proofs that clients submit share the same key; see [refusal-of-another-copy.md](refusal-of-another-copy.md).

**Cost.** One proof in memory for each convicted key of a voter.

**Test.** `a_voided_proof_hides_no_valid_one_at_any_node_and_in_any_order` in `rules.rs`. Without the fix both cases with flags stayed undecided.
