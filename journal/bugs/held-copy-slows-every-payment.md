# One copy behind a waiting transfer slowed every payment

**Found by** a model tester. With a round trip of 60 ms, one such copy raised the median latency of unrelated payments from 135 to 372 ms. Such copies also passed `max_held_payments`.

**Cause.** The copy was checked every 2 s, and no payment reuses a read while any hold ends within 5 s. The admission did not read the waiting transfers.

**Fix.** The hold lasts until the index has a resolution of that batch, which a task of its own scans for. Once the held limit is reached, the admission also reads the waiting transfers, for that decision alone.

**Cost.** Two fresh reads a second while such a copy is held. A transfer that another client has queued in the last 10 s may not be indexed, so its copy can still pass the limit.

**Test.** `copy_behind_a_waiting_transfer_counts_as_held_and_makes_no_payment_wait_for_a_read`. It fails with the gateway of 0.5.0, at the limit, which it tests first.
