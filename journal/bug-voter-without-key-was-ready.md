# A voter without its voting key was ready

**Found by** a model tester of the operator's tools, who rotated a voting key and left out the restart.

**Symptom.** The node cast no vote, and `/readyz`, `node-status --wait` and `doctor` passed. No alert fired, so the bank silently used up one of the f.

**Cause.** `check_readiness` accepted the phase `observing` without looking at `is_voter`. `doctor` reads the key files, not the keys that the node has loaded.

**Fix.** That state fails readiness, on which all three rest, and has a metric and an alert. The other way not to vote, an unavailable HSM, already had both.

**Test.** `voter_without_its_voting_key_is_not_ready` failed before the fix.
