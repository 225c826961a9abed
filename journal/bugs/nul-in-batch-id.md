# A batch id with a NUL aborted the gateway

**Found by** a model tester. `DELETE /v1/payments/INV-1%00` ended the process, for any paying token.

**Cause.** The journal's keys end an id with a zero byte, so the prefix of that id matched the key of `INV-1`, and a slice of it was out of range. Only bodies had their ids validated.

**Fix.** One layer of the router answers 404 for an invalid `{batch_id}` in any path. A checked slice alone would have answered for the other batch.

**Cost.** None.

**Test.** `invalid_batch_id_in_a_path_is_not_found`. Seen to fail with the fix disabled. The tester's script passes with it.
