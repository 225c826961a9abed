# A retry left a payment with a requested withdrawal held for good

**Found by** a model tester of the upgrade. A signed payment was suspended, its `DELETE` got 503 in a halt, and the sender repeated it.

**Cause.** Only its suspension makes a signed payment withdrawable. The retry ended that, so the withdrawal was too late, while its stored request still kept the payment from being signed.

A second script reached the same state without an upgrade: before its first read, a restarted gateway took an expired signature of `meridel submit` as valid.

**Fix.** A stored request stays valid until a copy is ordered. Dropping it would have paid a payment after "this gateway will not send" it.

**Tests.** `retry_does_not_block_the_requested_withdrawal_of_a_suspended_payment` and `withdrawal_that_is_repeated_before_the_first_read_stays_requested` failed before the fix.
