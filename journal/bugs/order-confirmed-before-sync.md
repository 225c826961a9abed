# `recovery apply` confirmed an order that a crash could undo

**Found by** a model tester of the operator's tools, in 2 of 17 runs with random kills.

**How it showed.** The command printed "applied". After a SIGKILL right then, the data loss mark was back and the ledger stayed stopped, until the same order was applied again.

**Cause.** The node answered at once, and only requested the sync of the cleared mark.

**Fix.** It answers after that sync, as it does for a proven flag.

**Test.** `a_recovery_order_is_confirmed_only_once_it_is_durable` failed without the fix.
