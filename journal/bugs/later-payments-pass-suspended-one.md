# Later payments passed one that the conversion had suspended

**Found by** a model tester of [that suspension](misread-pending-payment.md). It was a known issue.

**Cause.** A suspended payment is held, and a held payment delays no other.

**Fix.** The review also suspends each later pending payment of that priority that becomes due while a suspended one could settle. Suspending all of them would let a suspect payment for next month
stop today's. They get the same mark as the suspect one, so one with a signature can be withdrawn too.
A model reviewer noticed that a suspect payment with an entry suspended others too. The review now follows the scan, and skips it: `suspect_payment_with_an_entry_suspends_no_later_one`, which fails without that.

**Cost.** Correct payments behind a suspect one must be sent again: `known_issue_a_payment_behind_a_suspect_one_is_not_paid_unattended`.

**Tests.** `later_payments_keep_their_order_behind_one_that_the_conversion_suspends` failed before the fix. The three earlier tests in that file now send their unsuspicious payments first instead of last,
and wait until a round has held each suspect one.

Since 0.5.0, [no review exists](misread-pending-payment.md), and the barrier below keeps the order alone.

## New payments still passed it

That fix left it to the sender to repeat the suspended payments in their order, and before new ones. The same held after a restore, and for a retry through `meridel submit`.

**Fix.** A suspended payment is a [barrier](later-payments-pass-before-reset.md) from its earliest to its last time. One for next month, or one that is late, delays nothing.

**Cost.** One suspended payment stops the later ones of its priority until it is sent again, withdrawn or late, which without a deadline takes up to a week. Meanwhile they can expire or miss their value date,
and new ones get 429 at `max_pending_payments`. So an upgrade that suspends a payment needs an operator for new payments too. It needed one for that payment before, the changelog has the step, and two critical alerts fire.
A payment that passes another can take its funds, which cannot be undone, whereas one that waits or expires can be sent again. So the order was kept.
A signed payment that a journal of 0.1.0 has damaged can be neither sent again nor withdrawn, so it stops them like other damage, until the journal is replaced.
One that 0.1.0 has misread and signed stops them until that signature expires, after a day by default. Nothing tells it from a correct one that is yet to be sent again.

**A regression.** A model tester of that fix paid the suspended payment with `meridel submit`. The gateway checked it only daily, so later payments kept waiting. Each round now checks a suspended barrier again:
`suspended_payments_that_another_client_pays_release_later_ones` fails without that.

**Tests.** `new_payment_waits_for_a_suspended_one` and `submit_passes_no_suspended_payment` fail without the fix. Six tests of conversions and of a failover had required a payment to pass a suspended one. They now expect it to wait, or resolve the suspended one first.

**A consequence.** Payments behind a barrier count as due, so they could fill `max_pending_payments`, and urgent ones got 429. They now count only against their own priority, which at most doubles the bound.
Separate limits for each priority would have doubled it in every overload. Test: `payments_behind_a_suspended_one_leave_room_for_urgent_ones`.
