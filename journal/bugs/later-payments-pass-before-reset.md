# Later payments passed one that a wrong ledger time held

**Found by** a model tester's history check, of which it failed 7 of 16 runs. It was a known issue.

**Cause.** A payment whose date window a wrong ledger time has closed is held until the reset, and a held payment delayed no other. Nor did one whose refusal was being recorded when the reset came.

**Fix.** A pending payment is a *barrier* while its last time has passed in ledger time, but not by the gateway's clock. Each round finds the first barrier of each priority from the payments' times alone, so a restart changes nothing.
Later payments are still checked, so retries and refusals get their answers, but none is signed, not by `meridel submit` either. They count as due, which bounds their number and raises `PaymentDelayed`.
Those in flight leave their chain together, as at a reset. If they left one at a time, the last would pass the others once the barrier is withdrawn.

**Cost.** From the first such payment until the reset or its withdrawal, the gateway pays no later one of that priority. Those that carry the wrong date are refused after the reset instead of paid before it.
At a gateway whose clock is behind, a late payment delays later ones until its refusal is recorded. Each round visits every pending payment once.

**What stays.** A gateway whose own clock is ahead too cannot tell that payment from a late one, and refuses it. Later payments do not wait for that refusal, since it searches up to a week of history and queues for an HSM,
so any old file would stop the gateway. If the reset comes before the refusal is recorded, the payment settles after them: `known_issue_later_payments_pass_an_unrecorded_refusal_if_the_local_clock_is_ahead_too`, on the queue alone.

**Tests.** `later_payments_wait_for_one_that_a_wrong_ledger_time_holds` and `withdrawal_of_a_payment_that_a_wrong_ledger_time_holds_releases_later_ones` fail without the fix. They wait for the answer that names the cause, not for a time.
Both, and `only_a_payment_that_can_still_settle_is_a_barrier`, have payments that must delay nothing. `signed_payments_keep_their_order_after_a_barrier` fails if the chain is kept.
