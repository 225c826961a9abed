# The gateway did not record its withdrawals again for a new payment key

**Found by** a model tester. After 2,400 withdrawals and a new key, a library paid the first one.

**Cause.** A new key deleted the filter of the records that the ledger no longer lists. Under version 5 of the rules it still does for a frozen bank, whose thief may have filled it.

**Fix.** The journal keeps the cancellations that it has reported, and the gateway records them again under each new key before it pays. Those that it knows only from the history may be the thief's, and are left out. See [the decision](../payment-identity.md).

**Cost.** One entry for 64 withdrawals, after each new key and once after the upgrade.

**Tests.** `gateway_records_only_its_own_withdrawals_again_for_a_new_payment_key`. It fails with the gateway of 0.5.0.
