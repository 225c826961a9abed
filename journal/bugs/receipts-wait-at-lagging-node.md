# Requests waited at a lagging node that held their entries

**Found** by seed 468767 of the simulation: under overload, a node with the slowest link answered 20 batches only after 5.2 s, once the load had ended.

**Cause.** It had got their entries by catch-up, so they had left its outbox. A receipt needs the whole certified history, which the node never reached. A lagging node answered `unavailable` only for its outbox.

**Fix.** It answers the requests whose receipts wait in the same way.

**Test.** `a_node_that_stays_detached_answers_the_batches_whose_entries_it_holds` fails without the fix.
