# Each waiting request held its own copy of a payment

**Found by** a model tester of payments. 400 status requests for 10,000 rows took 2,345 MiB.

**Cause.** A request kept the payment that it had decoded or parsed.

**Fix.** It shares the queue's copy. Retries that differ from it wait only up to 200,000 transfers in all.

**Cost.** A further such retry gets its 202 at once.

**Test.** `waiting_requests_share_their_payment`. It failed on the code before the fix.
