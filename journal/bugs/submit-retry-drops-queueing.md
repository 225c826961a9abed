# A retry through `submit` dropped the gateway's queueing

**Found by** a test on real processes that stopped a gateway between the acceptance of a payment and its time. No release had the bug.

**Cause.** Queueing is no content, so `submit` treated the file as a retry of the pending payment, but signed it with its own options. Without `--queue`, the ledger rejected an unfunded payment that the gateway would have queued, and the id was taken.
The priority in the queue and `deliver=true` were lost in the same way.

**Fix.** The check that finds the gateway's payment compares these options, and returns the retry with the gateway's. `submit` checks and signs that form. A lookup before the check would have raced with the gateway's acceptance,
and refusing the retry would have made the user guess the options. The retry's own, shorter expiry still applies.

**Test.** `retry_through_submit_keeps_the_queueing_and_the_delivery_that_the_gateway_has_accepted`.
