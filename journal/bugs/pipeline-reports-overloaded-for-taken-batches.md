# `submit_batches` reported `overloaded` for batches that then settled

**Found by** a model tester of the clients, while a quorum was paused: 7 of 14 batches with that code settled.

**Cause.** The pipeline copied the code of its first batch to all others, and reported only the last attempt of that one. It forgot the copies on the stream, and did not decode their refusals.

**Fix.** Each batch counts its copies that were sent, on a stream or alone, and not refused as `overloaded`. One place turns the code into `unavailable` unless that count is 0.

**Cost.** None.

**Test.** All four cases of `test_overloaded_means_that_no_copy_of_that_batch_was_taken` fail without the fix. The first also shows that a true `overloaded` stays.
