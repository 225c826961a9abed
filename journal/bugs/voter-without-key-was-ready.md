# A voter without its voting key was ready

**Found by** a model tester of the operator's tools, who rotated a voting key and left out the restart.

**Symptom.** The node cast no vote, and `/readyz`, `node-status --wait` and `doctor` passed. No alert fired, so the bank silently used up one of the f.

**Cause.** `check_readiness` accepted the phase `observing` without looking at `is_voter`. `doctor` reads the key files, not the keys that the node has loaded.

**Fix.** That state fails readiness, on which all three rest, and has a metric and an alert. The other way not to vote, an unavailable HSM, already had both.

**Test.** `voter_without_its_voting_key_is_not_ready` failed before the fix.

## The same for a bank that is about to vote

A model tester replaced a registered bank's voting key without a restart. Its node was ready, and its admission with one voter down stopped the ledger: the quorum grew, and the votes did not.

Such a node now fails readiness too, as it does while its HSM is away. That cannot cover a key that only the motion names (`readmit`, `replace-key`, `declare-key-stolen`), so a node
lists its usable voting keys (`get_voting_keys`), and `motion inspect` compares them. The ledger cannot refuse the motion, since it does not know what a node has loaded.

`a_candidate_whose_node_lacks_its_voting_key_is_not_ready_and_draws_a_warning` failed with the check of readiness taken out.
