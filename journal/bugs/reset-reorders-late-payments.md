# Payments that a reset of time made due settled out of order

**Found by** a model tester's history check, which did not compare priorities, and whose run is not kept. Two payments of one priority reproduce the symptom on real processes, and a second model tester of the history saw 30 shuffled.

**Cause.** A reset ended all holds, but not the running attempts. A payment whose late refusal was being recorded is in no chain, and came back only after its retry delay of up to 10 s, when later ones were signed.
Likewise, a later payment that still was in its chain kept an earlier held one out of it, and was signed again first.

**Fix.** At a reset the queue empties its chains, whose signatures are all stale. A payment then waits until each earlier one of its priority has ended its attempt from before the reset.

Later payments also passed it [before the reset](later-payments-pass-before-reset.md).

**Cost.** After a reset, payments wait for those attempts: one call to the nodes and one retry delay, and with an HSM its queue of late refusals.
That is one useless signature for each earlier late payment, which the later ones must follow anyway if the reset has reopened it.

**Tests.** `late_payments_that_a_reset_reopens_keep_their_order` failed before the fix, with positions 4 and 3. `signed_payment_passes_no_held_one_that_a_reset_releases` has the second cause, on the queue alone, and
`running_refusal_delays_only_later_payments_of_its_priority_after_a_reset` bounds the wait.
