# The retry of a pending file got DU01, and the file settled

**Found by** a model tester. The retry had the same bytes without `ignore_columns`. After the settlement, the same request got the receipt.

**Cause.** A refused file was compared only with copies that had moved money. Beside a pending one it counted as other content.

**Fix.** It gets 202, or exit code 5, while a copy is open. A suspended copy that nobody has signed does not count: it waits for a valid retry, so the sender needs the refusal.

**Test.** `refused_form_of_a_pending_payment_is_pending` failed before the fix.
