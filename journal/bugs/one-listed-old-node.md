# A client with one listed node could not pay through nodes of 0.3.0

**Found by** a model tester of late payments. `submit` and the gateway sent conditions that such a node cannot decode.

**Cause.** Only f + 1 voters could confirm older rules.

**Fix.** So can all of the listed nodes together, if the bank's own is among them. If all of them lie, batches lack `transaction_ids` and `chain_link`, and late refusals are not recorded, as in 0.3.0.

**Test.** `older_rules_are_confirmed_by_every_listed_node` failed before the fix.

**Since 0.5.0**, this fix and its test are deleted. Until the nodes are upgraded, a bank pays with the old program.
