# An unsigned correction could not be withdrawn

**Found by** a model tester of the gateway. It differed from a late payment only by its value date, got 409, and was paid.

**Cause.** Signatures are recorded by content, which has no times.

**Fix.** A signature that had ended before the payment was accepted, and by verified ledger time, does not count.

**Cost.** None.

**Tests.** `expired_signature_prevents_no_withdrawal_of_a_correction`. Each failed on the code before the fix.
