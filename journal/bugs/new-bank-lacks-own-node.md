# A new bank's client did not know its own node

**Found by** a model tester: `node-status --wait` failed while no founder's node ran, although the bank's own node was up.

**Cause.** A client starts from the members of genesis, and could learn a later bank's address and key only from one of them.

**Fix.** `init` adds the bank's own record to the member list in its state directory. That list keeps epoch 0, so the first verified one replaces it.

**Test.** `client_of_a_bank_that_joins_later_knows_its_own_node` failed before the fix.
