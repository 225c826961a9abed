# A library's copy of an earlier release's withdrawal settled with the other `atomic`

**Found by** reading.

**Cause.** A cancellation's key covers `atomic`, and the gateway named each batch twice, once for each value. A withdrawal of an earlier release holds only the hash for one value, and its transfers may be deleted.

**Fix.** The ledger computes both keys of a batch, so one record covers both. The gateway's second record is gone, which doubles the withdrawals that the state lists exactly.

**Cost.** Once a bank has cancelled a batch, each of its batches without a history check is hashed twice instead of once. The overflow filter is asked twice, so it stops 2% of other batches where it stopped 1%, but after twice as many withdrawals.

**Tests.** `conversion_cancels_the_copies_of_withdrawals_of_0_4_0` and `every_copy_of_a_distant_batch_is_cancelled_and_next_months_is_not` now send such a copy. Both failed before the fix.
