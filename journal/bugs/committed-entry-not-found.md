# Lookups of committed entries ended in `not_found`

**Found by** a model tester of the clients: without lanes, and with one node that lacked the history, a fifth of the gateway's lookups failed.
Python's stale feed also refused a valid cursor with that code.

**Cause.** Failover took `not_found` from f + 1 voters as permanent, although honest nodes give it while they are 100 ms behind.
Python compared a stale query's cursor with the size of the index, which a fresh answer's cursor can exceed.

**Fix.** For a position below a verified ledger size, `not_found` counts like `unavailable`, in both libraries: in pages, lookups,
the search by time, `audit` and `proof export`. That replaces the 25 retries of `get_committed_receipt`. For a poll it means "nothing yet".
Python's stale queries return an empty, incomplete page past the index.

**Cost.** If no node has the entry, the error comes at the timeout.

**Tests.** `nodes_that_lack_a_committed_entry_are_asked_again`, `test_nodes_that_lack_a_committed_entry_confirm_no_refusal` and the last line of
python/tests/test_history.py failed before the fix.
