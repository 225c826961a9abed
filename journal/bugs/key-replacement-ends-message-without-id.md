# A key replacement ended a queued message without an id for good

**Found by** a test on real processes that crossed the queue with a gateway's failover. No release had the bug.

**Cause.** A replacement of the payment key ended the bank's waiting transfers as `cancelled`, like the bank's own cancellation. A cancelled message without an id stays DS02, so that a late retry cannot pay it.
So nothing could pay it after a failover, and the runbook needed a saved list to tell the two causes apart.

**Fix.** The ledger has the outcome `key_replaced`, and the gateway's code is unchanged: it treats that like an expiry. `DELETE` gives 409 for such a payment, since a 200 promises that no repetition settles.
The gateway could instead have indexed the bank's cancellations. But a pruned or missing record would then have meant "pay again", and every other reader would still have seen one outcome.

**Test.** `queued_message_without_an_id_is_paid_once_after_a_key_replacement`.
