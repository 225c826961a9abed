# A node answered `overloaded` for a batch that it had sent

**Found by** a model's reading during an independent check. A model tester of progress then saw 364 batches settle that the client had reported as `overloaded`;
which node gave which answer was not recorded.

**Cause.** The outbox knew only for each entry whether it had left. A newly signed copy is another entry, and a node that lags drops its entries.

**Fix.** `build_capacity_error` answers `unavailable` if another copy of the content is in the outbox, or was removed from it after it had left. The node keeps
the last 65,536 such hashes in memory.

**Limits.** A restart forgets them, the limits of the API refuse a request without reading the outbox, and no node knows what another has sent. So no error proves
that a batch will not settle, as docs/api.md says.

**Cost.** A few megabytes at a node that has given up that many batches.

**Test.** `content_that_has_left_a_node_is_not_refused_there_as_overloaded` in `refusals.rs`. Without the fix the second copy got `overloaded`.
