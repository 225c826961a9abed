# A query parameter that was not UTF-8 named another batch

**Found by** a model tester. Two ids in ISO-8859-1 were one batch, one id in two encodings was paid twice, and a lookup proved the absence of a settled transfer.

**Cause.** The router reads each invalid byte of a query as U+FFFD.

**Fix.** The gateway and the node answer 400 to such a query, except in a `POST`. A new payment whose `batch_id` parameter has U+FFFD is refused. The retry of one that 0.5.0 accepted keeps its result, since a refusal would make its sender pay again under the corrected id.

**Cost.** Such a sender must encode its URLs in UTF-8.

**Test.** `query_parameter_that_is_not_utf_8_is_refused_unless_it_is_a_retry`. Seen to fail with the fix disabled. The tester's script passes with it.
