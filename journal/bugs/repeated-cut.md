# A repeated cut left a node unable to start

**Found** by a model developer, in 1 of 240,000 simulated schedules of a side branch: "a logged block does not fit the records before it".

**Cause.** The tally rejects a repeated cut, but it is empty after a restart. One repeated cut from the block's leader then replaced a replayed block with a copy that counted as not logged.
The next checkpoint held that block's child without it, and no later start could replay it.

**Fix.** A cut of a held block is ignored, and the tree never replaces a block. Whole blocks, also those from catch-up, already had that check in `accept_proposal`. The fix costs nothing.
A data directory that already has such a checkpoint still does not open; the runbook for a lost disk applies.

**Test.** `a_node_restarts_after_a_repeated_cut_of_a_replayed_block` stops with that message without the fix.
