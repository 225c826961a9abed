# In a halt, a pending late file makes its correction DU01

**Found by** a model tester of late payments. Reproduced on real processes, and not changed, since it breaks no promise.

The late file has got 202, because the halt keeps its refusal from being [recorded](late-batch-after-reset.md). Until then a reset of time can still make it settle, so it keeps its id like any pending payment.
The table gives DU01 to other content under that id, and the answer says that the known batch is pending. Accepting the correction would need a final refusal of the first file, which a library's copy could falsify.
Nothing can settle in the halt anyway. Afterwards the late file gets 422, and the correction is paid when it is sent again.

**Test.** `correction_of_a_pending_late_file_is_paid_once_that_is_refused` has that sequence.
