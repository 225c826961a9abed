# Later payments passed one that the conversion had suspended

**Found by** a model tester of [that suspension](bug-misread-pending-payment.md). It was a known issue.

**Cause.** A suspended payment is held, and a held payment delays no other.

**Fix.** The review also suspends each later pending payment of that priority that becomes due while a suspended one could settle. Suspending all of them would let a suspect payment for next month
stop today's. They get the same mark as the suspect one, so one with a signature can be withdrawn too.
A model reviewer noticed that a suspect payment with an entry suspended others too. The review now follows the scan, and skips it: `suspect_payment_with_an_entry_suspends_no_later_one`, which fails without that.

**Not chosen.** Holding every later payment, new ones included, behind a suspect one would keep the order whatever the sender does. But one wrong suspicion would stop an unattended gateway, and let its
payments expire. So, as after a restore, the sender repeats the suspended payments in their order before it sends new ones: `known_issue_a_new_payment_passes_a_suspended_one`.

**Cost.** Correct payments behind a suspect one must be sent again: `known_issue_a_payment_behind_a_suspect_one_is_not_paid_unattended`.

**Tests.** `later_payments_keep_their_order_behind_one_that_the_conversion_suspends` failed before the fix. The three earlier tests in that file now send their unsuspicious payments first instead of last,
and wait until a round has held each suspect one.
