# A voter without a connection to the leader refused large batches for a whole term

**Found** by a model tester of the core, on real nodes without lanes: every batch over 8 KiB got `overloaded` for 30 s.

**Cause.** Only a batch that had been given to the leader was timed, and without a connection none is.

**Fix.** A large batch without a route is timed too, so its origin requests a handover. **Cost:** one cut link can end a view, within that voter's budget of handovers.

**Test.** `a_leader_without_a_connection_to_the_origin_of_a_large_batch_is_replaced`.
