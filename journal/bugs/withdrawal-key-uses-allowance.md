# A withdrawal key can use up the allowance (open)

**Found by** comparing the manual with that of 0.3.0, in which only the payment key could use a bank's allowance.

**Cause.** The fix for [withdrawals without the HSM](withdrawal-without-hsm.md) lets the payment key authorize a key on disk, whose entries count against the allowance.

**Not fixed.** These options were reasoned, and not built. Free entries would let a bank grow the history without bound. A key in memory alone is lost by a restart
within the outage, after which no withdrawal is confirmed. A second allowance adds ledger state, and its holder could still stop payments by withdrawing them.

**Test.** `known_issue_a_withdrawal_key_can_use_up_the_allowance`.
