# In a long halt, a cancellation said that nothing waits

**Found by** the promise check, seed 920219, and repeated by a model tester. After 100 days of a halt, `DELETE` got 409 and `queue cancel` exited 1, while the queue listed the transfer.

**Cause.** No transfer expires in a halt, and the journal's index drops a batch after 90 days.

**Fix.** In a halt, a cancellation that finds nothing in the index reads the bank's queue. Outside a halt, such a transfer has expired.

**Cost.** One more read for each such request in a halt, so an unknown id gets 503 if the quorum is lost too. At first a payment with a final result did as well, which a model tester found (`settled_payment_is_not_withdrawable_in_a_halt_without_a_quorum`).

**Test.** `transfer_that_outlasts_the_index_in_a_halt_is_not_called_ended`, seen to fail without the fix. The test for a finished payment was not run without its fix.
