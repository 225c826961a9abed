# Later payments passed one that a wrong ledger time held

**Found by** a model tester's history check, of which it failed 7 of 16 runs. It was a known issue.

**Cause.** A payment whose date window a wrong ledger time has closed is held until the reset, and a held payment delayed no other. Nor did one whose refusal was being recorded when the reset came.

**First fix.** A pending payment was a *barrier* while its last time had passed in ledger time, but not by the gateway's clock, and no later one was signed. Those in flight left their chain together,
as at a reset: if they left one at a time, the last would pass the others once the barrier is withdrawn. A [suspended payment](later-payments-pass-suspended-one.md) still is such a barrier.
That fix knew the time to be wrong and [paid by it all the same](wrong-ledger-time-pays-early.md). Now no payment is checked while ledger time is ahead, so none can pass another.

**What stayed.** A gateway whose own clock is ahead too cannot tell that payment from a late one, and refuses it. Later payments do not wait for that refusal, since it searches up to a week of history,
so any old file would stop the gateway. If the reset came before the refusal was recorded, the payment settled after them.

**Second fix.** The decision to refuse was only in memory, so the next check could sign the payment. The check now stores it in the table of withdrawal requests, in its own transaction, and the payment is never signed again.
Nothing has to wait for it. Unlike a withdrawal, the request keeps its reason and publishes no `message`, so the report stays `expired` or DT05 and the message can be sent again.
The same closed a second reordering: a possible duplicate that waited for a revocation was signed, behind later payments, once the similar one had expired.

**Tests.** `refusal_that_the_ledger_has_not_recorded_outlasts_a_restart_and_a_reset`, `refused_payment_delays_no_other` and `payments_that_a_wrong_ledger_time_delays_are_bounded_withdrawable_and_ordered`. `signed_payments_keep_their_order_after_a_barrier` fails if the chain is kept.
