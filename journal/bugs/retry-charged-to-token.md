# A retry of another client's payment was charged to the token

**Found by** a model tester of payments, by reading. It used up `daily_amount`, or got 403.

**Cause.** The admission decided from an index that is up to 10 s old.

**Fix.** A 403 needs a fresh scan, and the charge is given back when the check finds an entry for a payment that the gateway never signed. After a restart it
cannot tell, and the charge stays.

**Cost.** One more commit for such a retry.

**Test.** `retry_of_a_batch_that_another_client_has_just_paid_is_free`. It failed on the code before the fix.
