# The retry of a proof got a motion's receipt

**Found by** a model tester of consensus and membership, on real processes.

**Symptom.** A proof halted the ledger, and an admission then excluded the offender. A retry of the proof got the receipt of the admission, which the client
rejected, so `proof submit` exited with 5 each time.

**Cause.** The ledger records the position at which an exclusion was applied, and the node took that for the position of the proof. The simulator's checker
accepted a motion's receipt for a proof, which no real client does.

**Fix.** The state root covers that position, so it stays. The node reads back from it to the proof; only proofs and motions lie between. If a motion asked for
the exclusion, the proof gets `invalid_evidence` with the motion's position. The checker now requires a proof's entry.

**Elsewhere.** `proof export --bank` made the same search, but stopped at a *rejected* motion to exclude the bank, and reported that there is no proof. It now
passes such motions, as the node does. `halt_is_shown_with_its_reason_and_an_admission_ends_it` has one, and failed without that change.

**Cost.** Such a retry reads the entries of one halt.

**Tests.** `the_retry_of_a_proof_gets_its_own_receipt_after_an_admission_has_applied_it` and `a_proof_against_a_bank_that_a_motion_has_excluded_is_refused` in
`halt.rs`. Both failed without the fix.
