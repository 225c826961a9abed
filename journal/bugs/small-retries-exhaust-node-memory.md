# Small retries exhausted a node's memory

**Found by** a model tester at the limits. During a stall, 30,000 retries of 180 bytes got receipts of 66 kB, and the node aborted under 2 GiB.

**Cause.** A delivered message or a withdrawal's message is a condition, so a retry may omit it, and its receipt has the first copy.
The API took a receipt to be about as large as its submission, and never refused one. The replica also read one copy from the store for each request, all in one step.

**Fix.** `cost::admit_receipt` decides for both listeners: what exceeds twice the request's reservation must fit into the client's quota, or the answer is `unavailable`.
That is not `overloaded`, which would deny that the batch was taken. The excess counts against another member's share of the thread, also if it is refused.
The certificate of a closed epoch counts too, since each such receipt can need a copy. The replica builds 4 MiB of stored receipts in a step, and the rest in the next; receipts from memory never wait.

**Not chosen.** A reservation of 330 kB for each submission leaves a stream 150 batches in flight. Keeping refused receipts unencoded holds one decoded entry for each request.

**Cost.** One count of each receipt's length, not measured by itself. A client whose quota is full repeats such a retry.

**Tests.** `receipts_for_small_retries_stay_within_the_limit_of_the_stream`, `http_refuses_a_large_receipt_for_a_small_retry_only_without_room` and
`receipts_from_the_store_leave_in_bounded_steps_and_delay_none_from_memory` fail without their part of the fix. `every_first_copy_gets_its_receipt_on_a_full_stream` shows what must still pass.
