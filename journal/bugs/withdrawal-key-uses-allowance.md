# A withdrawal key could use up the allowance

**Found by** comparing the manual with that of 0.3.0, in which only the payment key could use a bank's allowance.

**Cause.** The fix for [withdrawals without the HSM](withdrawal-without-hsm.md) lets the payment key authorize a key on disk, whose entries count against the allowance.

**Fix.** From version 5 of the rules on, a delegated batch is refused once the bank has used half of its daily bytes. That needs no state, and leaves the payment key at least half, less one entry. The gateway then signs its record with the payment key.

| Option | Why not, by reasoning |
|---|---|
| Free entries | A bank could grow the history without bound. |
| A key in memory alone | A restart within the outage loses it, after which no withdrawal is confirmed. |
| A second counter for delegated bytes | It would keep the key usable on a busy day, but changes the state of every bank. |

**Cost.** Past half of its allowance, a bank confirms no withdrawal while its HSM is unavailable, and each takes one more round trip. The default allowance is 4 GiB, four times what 31 banks send on an average day.

**What remains.** The key's holder can still stop unsent payments, which is its purpose.

**Tests.** `a_withdrawal_key_leaves_half_of_the_allowance_from_version_5` and, for the reference, `a_delegated_key_has_half_of_the_allowance_from_version_5` show both versions of the rules. `payment_key_signs_a_withdrawal_past_half_of_the_allowance` covers the gateway, and was seen not to end without its second signature.
