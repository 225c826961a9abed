# Nodes of 0.3.0 refused every batch of the new Python package

**Found by** a model tester of upgrades, before the release. Verifiers must be upgraded before the nodes, so this would have stopped payments.

**Cause.** Python wrote each absent condition as `null`, including the new `transaction_ids`, and a node refuses unknown fields.

**Fix.** It leaves absent conditions out, as Rust does.

**Test.** `test_a_batch_names_no_absent_condition_that_an_older_node_would_refuse` failed before the fix.
