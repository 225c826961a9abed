# A held copy expired when it was released

**Found by** a model tester of the gateway. It had waited two days behind a payment that was then withdrawn.

**Cause.** Only an earliest time counted as a hold.

**Fix.** A wait behind another message removes the expiry, and its end starts a new one. So does the end of a suspension.

**Cost.** Two writes for each check of such a payment.

**Test.** `expiry_of_a_copy_counts_from_the_end_of_its_hold`. It failed on the code before the fix.
