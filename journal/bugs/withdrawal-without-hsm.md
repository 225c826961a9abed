# A withdrawal in an outage of the HSM was lost by a rollback

**Found by** a model tester of the gateway. A copy of the journal was put back before the HSM returned, and paid a payment whose withdrawal was confirmed.
By reading, such a withdrawal did not revoke a signature that an earlier rollback had lost, either.

**Cause.** The entry of a withdrawal needed the payment key. Without it, the gateway confirmed from its journal, and guessed whether a lost signature could exist.

**Fix.** While the HSM works, it authorizes a software key that can sign only withdrawals, for 30 days. Every confirmation now comes from an entry, so the second path and its guess are gone.
The key is stored, since a gateway may restart within the outage.

**Not chosen.** A 503 for the whole outage leaves a stuck payment without a final answer. The access key is held by programs that must only read. A withdrawal cannot be signed ahead
for a payment that arrives in the outage. A signed marker without content would have to suspend every pending payment at a restart, and would not stop a retry.

**Cost.** Rules 3 gain a field, of 98 bytes in such an entry, and a second signature check. One HSM signature a day. A secret on disk can stop payments, though it can make none.
A gateway that has never reached its HSM answers 503, where it used to confirm the withdrawal of a held payment.

**Tests.** `withdrawal_without_the_hsm_outlasts_a_rollback_within_the_outage` was the known issue's test, and failed before. It and `..._after_its_return` run with and without a restart in the outage.
The ledger vectors with the base "delegated withdrawal" bound what the key can sign, in Rust and Python.

Both HSM tests were later seen to fail if the gateway confirms from its journal alone, needs the HSM for the entry, or does not read the stored key. With either signature check of a delegation disabled, the vectors fail in Rust
and Python, and so does `a_delegated_withdrawal_needs_the_signatures_of_both_keys` in the simulator and the reference. The vectors also fail without the limits on date, id and chain link. No test noticed a signature check that
ignores those limits, since every caller also validates the batch. `a_delegated_key_authorizes_no_transfer` now does.
