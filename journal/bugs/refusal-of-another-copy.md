# A request got the refusal of another copy

**Found by** a model tester of the recorded history, once: a batch without a predecessor got `predecessor_missing`. The simulator reproduces it.

**Cause.** Requests waited under the content hash. When the last copy of that content left the outbox, all of them got its error.

**Fix.** A request also records its copy's signing digest. A commit answers every copy, and a refusal only the requests for the refused one.

**Elsewhere.** All proofs against one offender share a key, and so do the copies of a motion with different approvals. When the held one is refused, the requests
that submitted another are now admitted again with their own.

**Cost.** A refused copy is answered at once, where it used to wait for the receipt of another copy at the same node.

**Test.** `each_copy_of_a_batch_gets_its_own_refusal` in `refusals.rs`. Without the fix both copies got `predecessor_missing`.
