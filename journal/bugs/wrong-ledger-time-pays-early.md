# A wrong ledger time paid held payments early

**Found by** a model tester, on real processes. The voters' clocks were a day ahead for 15 s, and a gateway with a correct clock paid tomorrow's payment. With a longer lead it rejected that payment with DT05.
Both went on until `reset-time`, and `meridel submit` paid early too.

**Cause.** The local clock was asked only whether a date window had ended. Every other use of ledger time trusted it: value dates, expiries, a token's day and pruning.

**Fix.** `ledger_time.rs` has the one condition. A time that is over 130 s ahead of the local clock fails the round, or the command, and replaces no estimate. The history is still indexed, and withdrawals go on.
That removed the hold for a closed date window, the request for a node's clock, and the [barrier](later-payments-pass-before-reset.md) for payments that only seem late.

| Option | Why not |
|---|---|
| Ask a node's clock too, as before | It is wrong in the same incident. |
| Use the earlier of the two times | A clock that is behind would then decide results, and the ledger would refuse the history check's date. |
| The 60 s at which `doctor` warns | A lying leader can reach 125 s ahead of a correct clock, and would stop every gateway. |

A gateway whose clock is ahead too stores an expiry by the wrong time, and a second tester saw such a payment settle two days after it should have expired.
Each check now lowers the stored expiry to `expires_in_s` from that check: `reset_of_ledger_time_extends_no_expiry`.

At first no expiry was stored while time was ahead, so a restart renewed it. It is now stored by ledger time as an upper bound, and replaced once the times agree. By the local clock,
a clock that is behind would have expired payments. Test: `restart_keeps_the_expiry_of_a_payment_from_while_ledger_time_seemed_ahead`.

**Cost.** A gateway whose own clock is over 130 s behind cannot tell the two cases apart, and waits. `MeridelGatewayLedgerTimeAhead` reports both. A payment can still settle 130 s early by the local clock.
If the local clock is ahead together with the voters', nothing shows the error.

**Tests.** `ledger_time_that_is_ahead_neither_pays_nor_rejects_a_held_payment`, and the second command in `the_runbook_recovers_from_a_ledger_time_that_is_a_year_ahead`.
`local_clock_decides_no_result_and_no_deletion` now expects a clock that is behind to postpone the results.
