# A transaction id of a batch's later transfer seemed to wait for ever

**Found by** the first run of `queued_payments_settle_once_and_no_final_answer_is_wrong`, before any release. A copy stayed held behind a transfer that had settled.

**Cause.** The key of a queued transfer ends with its index. A constant for the length before it was one byte short, so transfer 1 was read as 256, which had no resolution.
Transfer 0 was read correctly, and every other test of a transaction id had used that.

**Fix.** The offset follows from the length of the searched prefix.

**Test.** `transaction_id_of_a_later_transfer_of_a_batch_is_free_after_its_cancellation`.
