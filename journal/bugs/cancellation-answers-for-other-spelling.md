# `queue cancel` answered for another spelling of the id

**Found by** a model tester. It cancelled the waiting `42` of a library, and exited 1 because `042` had a later date.

**Cause.** It ranked the batches by date and spelling.

**Fix.** It answers for the batch that was cancelled last, unless another has moved money since. See [the decision](../payment-identity.md).

**Cost.** None.

**Tests.** `cancellation_answers_for_the_spelling_that_has_ended_last`. It fails with the gateway of 0.5.0.
