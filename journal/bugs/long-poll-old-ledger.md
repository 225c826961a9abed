# A long poll returned the credits of an earlier founding

**Found by** a model tester of the index. After all nodes started again from empty data, `feed --wait-s` and `/v1/credits?wait_ms=` returned three credits that the ledger lacked.

**Cause.** A long poll answered from the index at once, 20 ms before its fresh read would have found the divergence.

**Fix.** Before it pushes entries that were stored earlier, it asks a node for the index's last entry and compares the frontiers. If that fails,
only the fresh read answers. Entries that it polls itself were already checked in that way.

**Rejected.** A flag that one fresh read sets for the process leaves a running gateway wrong until its next read.

**Cost.** One history request, which needs no quorum, for a long poll whose cursor is behind the index.

**Test.** `index_of_another_history_with_the_same_genesis_is_refused` now has a long poll, and failed before the fix. Python always reads first.
