# A proof was lost when a motion against its offender was withdrawn

**Found by** the simulator's campaign. The promise then gained an exception, and the checker one to match.

**Symptom.** While a motion's exclusion of a bank stood refused, a proof against that bank counted as a duplicate. After a withdrawal the bank voted on.

**Cause.** `check_proof` took any refusal for the proof's decision, although only one that a proof caused is permanent.

**Fix.** Under rules version 3 the proof is ordered, and its decision replaces the motion's refusal. A later withdrawal is rejected. Both exceptions are gone.

**Not chosen.** Nodes could keep the proof until the withdrawal, without a change of the rules. A halt lasts long enough for them to restart.

**Cost.** A change of the rules; entries under earlier versions replay as before.

**Tests.** `a_proof_outlasts_the_withdrawal_of_a_motion_against_its_offender` in `halt.rs`; in the ledger's `governance.rs`,
`a_proof_replaces_the_refusal_of_a_motion_once_and_only_under_rules_version_3` and `a_proof_excludes_a_refused_member_if_there_is_room_for_one_exclusion`.
All failed without the fix.
