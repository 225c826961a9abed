# A recovery order relied on voters that could not sign

**Found by** a model tester of the operator's tools, on real nodes.

**Symptom.** With an intact voter's HSM down, `recovery propose` named too few banks, and then said that no order was needed. It also named a bank whose restored keys predated
a rotation. That order used up the margin, and the ledger stayed stopped.

**Cause.** Every voter that answered counted. The state `data_loss` hides a missing key.

**Fix.** `propose` asks each voter for its usable voting keys, and leaves out those that cannot vote. A node refuses an order while it cannot sign. It costs one request to each voter.

**Test.** `an_order_does_not_count_on_a_voter_without_its_voting_key` failed with the refusal taken out. The tester's two scripts pass.
