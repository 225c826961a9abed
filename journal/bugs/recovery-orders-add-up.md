# Two recovery orders added up to a fork

**Found by** a model tester of the operator's tools, on four real nodes.

**Symptom.** Three of four disks were restored from backups, and the fourth node had missed the last batch. `recovery propose --bank A` wrote an order for one
mark. A second `recovery propose` then counted A as intact. Both orders said that they were safe. The saved batch was lost, and another got its position. Nobody lied.

**Cause.** The bound n - 2f - 1 was checked for each order alone. A cleared voter looked like an intact one, in its status and in its answers to a restart nonce.

**Fix.** Three layers, of which only the first is needed for safety:

1. An answer says whether its sender is cleared (peer protocol 4). A fence needs f + 1 intact disks among its quorum. At most f voters are missing from a commit
   certificate, so one of those disks knows the block.
2. A node refuses an order until f + 1 intact voters have answered it, or if the order and the cleared voters that it knows of exceed the bound.
3. `recovery propose` counts cleared voters, also with `--bank`, and puts them into the order, so that approvers see the margin of all orders together.

A check in the command alone would miss two orders that are written before either is applied, and a cleared voter that is down. A new field in the status would
have broken older clients, so two counters carry the state.

**Cost.** One byte in each answer. A starting node asks cleared voters again until they are repaired.

**Tests.** In `crates/sim/tests/scenarios/restart.rs`, `cleared_voters_set_no_fence_without_f_plus_1_intact_disks`,
`no_recovery_order_is_accepted_after_a_quorum_of_disks_is_lost` and `recovery_orders_are_accepted_until_their_sum_exceeds_the_bound` failed before the fix.
`second_recovery_order_counts_the_voter_that_the_first_has_cleared` covers the commands, including a second order that must pass.

**A regression.** A model tester found that `--bank` now needed the statuses of a quorum, which a proposer behind a firewall cannot get. With `--bank`, the command refuses only
what the statuses that it has rule out; the named nodes check the rest. `recovery_order_resumes_a_cluster_that_lost_more_than_f_disks` has that step, and failed without the correction.
