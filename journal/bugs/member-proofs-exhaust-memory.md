# Concurrent member proofs exhausted a node's memory

**Found by** a model tester, also on 0.5.0. With 7,200 members, the node's own bank took it to 2.2 GiB with `GetMemberProof` on 90 streams.

**Cause.** A storage query reserves 1 MiB until its response is encoded, and each of these copied the list of 12 MB. The proof of a closed epoch was copied too.

**Fix.** A proof shares the list of the state, so only its encoding takes memory, and that is reserved.

**Elsewhere.** A response is encoded before its bytes are reserved. If it was then refused, the stream's buffer kept that capacity until its next complete write, which a client that reads nothing prevents. The refusal now frees it.
A read with the members or the queue copies them, and reserves that first. A page of history or of epoch links has at most `PAGE_BYTES` and one entry, and the list of flags is bounded and needs the operator's token.

**Measured,** one run each, with 7,200 members and 720 requests on 90 streams: the peak rises from 0.3 to 3.3 GiB before the fix, and from 0.35 to 0.95 GiB after it. The remaining rise is not traced.

**Tests.** `a_node_proves_the_members_without_a_quorum` compares the lists of two responses, and `refused_response_leaves_no_buffer_capacity` the buffer. Both were seen to fail without their fix.
