# The gateway signed again beside another spelling of the id, and kept the rejected one

**Found by** a model tester, with a history check. An original `0042` and its correction `42` both settled. If they were equal, the retry of the one that had settled got `rejected`.

**Cause.** The ledger compared ids as bytes, so the journal renewed a signature that could still settle. It then preferred its stored result to the index.

**Fix.** Version 5 of the rules refuses the delayed batch. The journal revokes its signature and answers from the table, and a wholly rejected result gives way to a copy that has paid. See [the decision](../payment-identity.md).

**Cost.** One entry in such a race, in place of an expired copy.

**Tests.** `signed_payment_is_a_conflict_once_a_correction_has_another_spelling_of_its_id` and `rejected_payment_has_the_result_of_another_spelling_that_has_settled`. Each fails with the gateway of 0.5.0.
