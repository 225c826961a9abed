# An awaited predecessor exceeded the limit on open batches

**Found by** a model reviewer of the documents. Those of 0.3.0 let one batch exceed a limit on bytes.

**Cause.** Since the fix for [chained payments](chained-payments.md), a full outbox admitted the batch for which all the others waited. The last of those could already have exceeded the limit.

**Fix.** A batch that lacks its predecessor must stay below the limit, so the predecessor needs no exception.

**Cost.** Another bank's node refuses a chained batch over 1 MiB as `overloaded` until its predecessor has committed. The own node takes 6 MiB.

**Test.** `waiting_successors_leave_room_for_their_predecessor_within_the_byte_limit`.
