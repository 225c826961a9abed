# A limited token got 503 in a halt, and no refund for a resumed payment

**Found by** a model tester, in the fix of [token-limits-after-restore](token-limits-after-restore.md).

**Cause.** A new or restored journal revoked the lost signatures before it accepted the payment, which a halted ledger cannot record. A resumption charged the retry's token, but the payment kept only its first one.

**Fix.** The payment is accepted with a provisional charge, which is in its pending record. A round revokes the signatures and checks the limit again before it checks any payment, which keeps their order. A provisional retry of a batch that the replaced journal has paid keeps its charge, since the scan does not count a claimed batch. That holds only for an entry from the day of the retry or later: a model tester found that the retry of an older payment used up the current day's limit. `retry_of_an_earlier_days_payment_is_free_after_a_restore` was seen to fail without that condition. If the gateway restarts before it has checked the retry, that stays charged for the day, since it may have been signed. A payment stores each token that has resumed it, and a rejection refunds all of them.

**Not chosen.** A revocation at each start leaves the restore during a halt, and costs an entry without a payment. Moving the charge to the resuming token would let an unlimited one renew the first token's limit.

**Cost.** A 202 can end in 422 `limit_exceeded`, for all of the token's provisional payments of that day, also for one that would fit. While the revocation fails, no round signs, and `/healthz` is 503. A resumed payment that settles counts against both tokens.

**Tests.** `limited_token_is_accepted_in_a_halt_and_paid_after_it`, `payment_from_an_outage_is_refused_if_a_lost_signature_has_used_its_limit` and `withdrawal_refunds_the_token_that_has_resumed_the_payment`. Seen to fail without the fix.
