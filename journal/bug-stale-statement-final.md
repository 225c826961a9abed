# A stale statement of the open day was marked final

**Found by** a model tester of the index. After a reset of ledger time, `statement --allow-stale` at noon had `is_final`, a closing balance
and the id of the real statement, in the command, the gateway and Python.

**Cause.** Without a fresh read, ledger time was that of the last indexed entry: the reset's motion, which still has the wrong time.

**Fix.** An entry from more than two minutes ahead of the local clock ends no period in a stale statement. A wrong local clock can only make
such a statement an interim one. Fresh statements do not read the clock.

**Rejected.** Taking `to_ms` from the motion misses an index that stopped before it, and changes the index format.

**Limit.** An index that stopped while ledger time was ahead, and is asked without any node after real time has passed its last entry, cannot
know of the reset. It writes what a fresh statement during the incident would have, and the runbook has those written again.

**Tests.** `entry_from_the_future_makes_no_stale_statement_final` and the end of python/tests/test_history.py failed before the fix.
