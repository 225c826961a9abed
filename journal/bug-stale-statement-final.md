# A stale statement of the open day was marked final

**Found by** a model tester of the index. After a reset of ledger time, `statement --allow-stale` at noon had `is_final`, a closing balance
and the id of the real statement, in the command, the gateway and Python.

**Cause.** Without a fresh read, ledger time was that of the last indexed entry: the reset's motion, which still has the wrong time.

**Fix.** An entry from more than two minutes ahead of the local clock ends no period in a stale statement. A wrong local clock can only make
such a statement an interim one. Fresh statements do not read the clock.

That alone was the first attempt. A second tester showed that the bug returned on the next day, for an index that had stopped at the reset. So the index now
also records, until the next entry with a correct time, that its last entry is a reset or was in the future when it was indexed
(`reset_as_the_last_entry_makes_no_stale_statement_final`). The record is a time run without entries, which needs no new format.

**Limit.** An index that ends inside such an incident has no record if an older release wrote it, or if it was filled only later, from a node that lacks the reset
(`known_issue_node_that_lacks_a_past_reset_makes_a_stale_statement_final`). Only never calling a stale statement final would close that.

**Tests.** `entry_from_the_future_makes_no_stale_statement_final` and the end of python/tests/test_history.py failed before the fix.
