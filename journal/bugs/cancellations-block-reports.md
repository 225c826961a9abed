# Cancellations in an outage blocked all reports and files

**Found by** a model tester. 100 `DELETE` requests delayed them by 23 s.

**Cause.** Each held room for the largest payment while it waited 5 s for the ledger.

**Fix.** The cancellation of a payment in the journal waits in the pool of waiting requests, with that payment's size. If the pool is full, it gets 503.

**Cost.** None. The cancellation of another client's batch, whose size is unknown, still holds the larger room.

**Test.** `cancellations_in_an_outage_block_no_report`. Seen to fail with the fix disabled. The tester's script passes with it.
