# A payment that the HSM never signed could not be withdrawn

**Found by** a model tester. It got 409, and settled when the token returned.

**Cause.** The check recorded the signature before there was one.

**Fix.** The gateway records none while its key is unavailable, and `submit` records one only after signing. Removing the record after a failure would be wrong,
since earlier attempts share it.

The first fix still recorded payments that met the start of an outage, as a second model tester showed. With an HSM, the gateway now signs first too.

**Cost.** `submit`, and a gateway with an HSM, check twice.

**Tests.** `payment_that_the_hsm_has_not_signed_can_be_withdrawn`, `payment_whose_signature_has_failed_can_be_withdrawn`. Each failed on the code before its fix.
