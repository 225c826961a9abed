# Late files flooded the HSM

**Found by** a model tester of the gateway. Behind 1,000 of them, an urgent payment waited over 9 s.

**Cause.** A round waits for the signature of each payment, but not for that of a refusal's record, so all of those queued at the HSM at once.

**Fix.** They queue in the gateway, so a signature waits for at most one of them.

**Cost.** None.

**Test.** `late_files_do_not_time_out_a_slow_hsm` fails without the fix.

## The queue delayed withdrawals

The same tester then saw a withdrawal stay unconfirmed for 45 s behind 1,000 late files. The previous withdrawal had made every queued record stale, and a withdrawal waits until
each stale batch is signed again. Only payments count now. `withdrawals_wait_for_a_stale_payment_but_not_for_a_stale_refusal` fails without that.

## The queue is gone

A refusal's record is now signed with the withdrawal key, like a withdrawal's, and has no history check. So it neither uses the HSM nor becomes stale, and late files are refused while the HSM is unavailable.
