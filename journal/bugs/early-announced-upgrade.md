# The gateway trusted its node that the streaks had begun

**Found by** reading the code, and not reproduced on processes. No release had the bug.

**Cause.** The ledger's streaks lack the batches before rules 4, so a reused read must follow the upgrade. The gateway took the `rules_version` in its own node's status as evidence, which is not certified.
A faulty node could report version 4 early, and hold a batch with `requires_streak` until the upgrade. The ledger would then order it although its history check lacked another signer's batch under rules 3, which can be the same payment.

**Fix.** A read is reused only if, before it, genesis has rules 4 or the journal has indexed a batch of the bank with a `signer`, which only rules 4 order.

**Not chosen.** The ledger could start each streak at the upgrade's position. That protects every signer, but changes the state and the reference model.

**Cost.** On an upgraded ledger, payments wait for a fresh read until the gateway has seen such a batch.

**Test.** `streaks_of_an_upgraded_ledger_are_confirmed_only_by_an_indexed_batch_with_a_signer` checks the condition. No test has the faulty node.
