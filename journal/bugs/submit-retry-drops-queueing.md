# A retry through `submit` drops the gateway's queueing (open)

**Found by** a test on real processes that stopped a gateway between the acceptance of a payment and its time.

**Cause.** Queueing is no content, so `submit` treats the file as a retry of the pending payment, but signs it with its own options. Without `--queue`, the ledger rejects an unfunded payment that the gateway would have queued, and the id is taken. No money moves wrongly.

**Workaround.** Repeat the options, or restart the gateway. After the rejection, send the payment under a new id.

**Possible fix.** Sign a retry with the queueing and the priority of the journal's pending payment.

**Test.** `known_issue_a_retry_through_submit_drops_the_gateways_queueing`.
