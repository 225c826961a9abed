# A file that `submit` refused as late still used up its id

**Found by** a model tester of the gateway. Its correction got DU01 after the halt. An expired copy also made a timely retry through the gateway expire.

**Cause.** Nodes kept the copy through the halt and then ordered it as expired. Only the gateway waited for that entry before it called a payment late.

**Fix.** `submit` signs nothing if its read shows a halt. A copy that was signed before the halt keeps the file pending until it has an entry or the UTC day ends, as in the gateway.

**Cost.** A file that is submitted in a halt no longer settles by itself afterwards. Exit 5 has always asked for a repetition.

**Tests.** `file_that_submit_refuses_as_late_in_a_halt_leaves_its_id_free`, `submit_refuses_no_file_as_late_whose_copy_can_still_use_up_its_id`. Each failed on the code before the fix.
