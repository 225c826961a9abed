# `motion inspect` did not warn of a candidate in a state sync

**Found by** a model tester of the operator's tools.

**How it showed.** On an idle ledger, `inspect` gave no warning for a node that was `catching_up` and lacked all 42 entries.

**Cause.** It compared only `ledger_size`, which a snapshot raises at once.

**Fix.** It also calls `check_readiness`, the predicate of `/readyz` and `node-status --wait`. `admit` and `readmit` share the code. There is no cost.

**Test.** `inspect_warns_of_a_candidate_that_has_the_ledger_size_and_is_not_ready` failed without the fix, with no warning.
