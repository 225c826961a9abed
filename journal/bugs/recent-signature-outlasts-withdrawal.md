# A copy in flight could settle after a confirmed withdrawal

**Found by** reading, and reproduced on processes.

**Cause.** The entry revoked only the signatures from before the gateway's start. Another journal could have signed since, and so could a later process while the entry was delayed.

**Fix.** The withdrawal of a due payment revokes every earlier signature, and every later check reads it. No journal signs a payment before it is due, so the entry for a held one
revokes as little as before, but expires when the payment becomes due. A scan ignores an expired one.

**Cost.** Withdrawing a due payment makes the bank's payments in flight start again. The first attempt counted that as a failure,
and `/healthz` was 503 for over half of a run with 40 withdrawals. A stale check is now repeated after 100 ms, and is no failure.

A model tester of that fix showed that 2,000 such withdrawals starved an urgent payment until it expired. A revoking entry now waits while a payment repeats a stale check, and a pass
publishes 64 together: `series_of_withdrawals_starves_no_payment`, which fails without that wait.

That tester found two more gaps. A journal in another zone signs up to 26 hours earlier, so a payment counts as due from then on. And with one configured node, a stale check had no
confirmation and still caused a backoff: `stale_check_needs_only_the_refusal_of_every_known_node`.

**Test.** `withdrawal_revokes_a_recent_signature_of_another_journal` and `withdrawal_that_is_delayed_until_the_payment_is_due_confirms_nothing` failed before the fix.
