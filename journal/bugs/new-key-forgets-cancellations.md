# A new payment key made withdrawn payments payable

**Found by** a model tester. After 2,400 withdrawals and a routine rotation of the payment key, a library's copy of the first one settled.

**Cause.** A new key deleted the filter of dropped cancellations, since it voids every signed copy. But a library signs the same payment again.

**Fix.** From [version 5](../rules-version-5.md) on, only the new key of a frozen bank deletes it. That is the procedure for a theft, after which the thief's cancellations could otherwise block the bank's library batches for 400 days.

**Cost.** None. After a freeze and a new key, the ledger still forgets the dropped cancellations, and [the gateway records its own again](new-key-forgets-gateway-withdrawals.md).

**Test.** `a_new_payment_key_forgets_cancellations_only_if_the_bank_is_frozen`. It fails with `retains_cancellations` off.
