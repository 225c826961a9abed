# Payments that were sent again after a restore settled out of order

**Found by** a model tester of the gateway. With an HSM, 2 of 19 restores showed it.

**Cause.** A round checks its payments in groups between signatures. It found some suspended, and by the next group their successors had been sent again.

**Fix.** A round signs no payment that was suspended at its start. Ending the round at an outdated verdict would miss a payment that is sent again just after its hold.

**Cost.** Such a payment waits for one more read.

**Test.** `payments_that_are_resumed_during_a_round_keep_their_order` fails without the fix.
