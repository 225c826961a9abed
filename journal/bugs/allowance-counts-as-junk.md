# A debtor's used-up allowance blocked a member without a vote

**Found** by seed 416908 of the simulation: every carrier granted one such member nothing, and its large batches waited.

**Cause.** Carriers accept a debtor's batches until its allowance is used up, and blocks then skip those in flight. Each skipped byte cost the sender four bytes of its limit at that carrier, as junk does.
That takes up to two minutes to recover, and a member without a vote has no other path for a large batch.

**Fix.** Such a skip neither raises nor lowers the limit. Carriers take no further batch of that debtor, so a hostile sender can cause it only once a minute for each debtor, and within its earned limit.

**Test.** `batches_that_an_allowance_refuses_do_not_keep_an_observer_out_of_the_lanes` fails without the fix.
