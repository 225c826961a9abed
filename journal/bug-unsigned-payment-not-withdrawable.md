# A payment that the HSM never signed could not be withdrawn

**Found by** a model tester. It got 409, and settled when the token returned.

**Cause.** The check recorded the signature before there was one.

**Fix.** The gateway records none while its key is unavailable, and `submit` records one only after signing. Removing the record after a failure would be wrong,
since earlier attempts share it.

**Cost.** `submit` checks twice. Up to eight payments that meet the start of an outage stay recorded as signed.

**Test.** `payment_that_the_hsm_has_not_signed_can_be_withdrawn`. It failed on the code before the fix.
