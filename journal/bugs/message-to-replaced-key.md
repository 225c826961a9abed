# A message was encrypted to a replaced access key

**Found by** a model tester of [signing without a fresh read](../gateway-reads.md). Within 0.5 s of the creditor's `replace_key`, 5 of 6 delivered files went to the old key, which may have leaked.

**Cause.** The streak covers the debtor's own batches, and says nothing about the members. The reused read was from the epoch before.

**Fix.** A payment with `deliver` waits for a fresh read.

The same tester showed that payments are signed for up to 1 s after ledger time has jumped ahead. Batches in flight at the jump always had that effect, and each was due, so promise 16 now states the limit for the signature.
A bound on ledger time in each batch would close it, but a file that takes longer than that bound on a slow link would never be ordered.

**Test.** `running_gateway_follows_the_creditors_new_key`, which now starts a streak first.
