# A stale statement of the open day was marked final

**Found by** a model tester of the index. After a reset of ledger time, `statement --allow-stale` at noon had `is_final`, a closing balance
and the id of the real statement, in the command, the gateway and Python.

**Cause.** Without a fresh read, ledger time was that of the last indexed entry: the reset's motion, which still has the wrong time.

**Fix.** An entry from more than two minutes ahead of the local clock ends no period in a stale statement. A wrong local clock can only make
such a statement an interim one.

That alone was the first attempt. A second tester showed that the bug returned on the next day, for an index that had stopped at the reset. So the index now
also records, until the next entry with a correct time, that its last entry is a reset or was in the future when it was indexed
(`reset_as_the_last_entry_makes_no_stale_statement_final`). The record is a time run without entries, which needs no new format.

That still missed an index that ends inside such an incident, if an older release wrote it or a node that lacks the reset filled it later. No entry can show that its own
time was right. So a stale statement is now final only up to the time of a fresh read, which the index stores in its file `confirmation`. If that lacks, the Rust index tries a fresh read for 2 s.
Never calling a stale statement final would have been simpler, but a bank needs yesterday's statement most in an outage.

**Elsewhere.** A fresh statement of the open day was final too while ledger time was ahead, and had other bytes after the reset. If ledger time is over 60 s ahead of the local
clock, a period must now have ended by that clock as well.

**Cost.** A local clock that is over 60 s behind delays a final statement by as much. If the bank's own clock is ahead with the voters', nothing can tell, and a third tester
showed that the index keeps that confirmation until it reads the reset (`known_issue_a_statement_is_final_too_early_if_the_local_clock_is_ahead_too`).

**A failed attempt at that.** A period ended at the first entry past its end, for good, in the index and the client. The known issue's test then passed. But every bank, also one with
a correct clock, got final statements without the day's payments until real time had reached the wrong one, which can be a year.
`node_that_lacks_a_past_reset_makes_no_incomplete_statement_final` showed a final statement with 5 of its 15 units, and `statements_and_since_follow_resets_of_ledger_time` failed too.

**Why it stays.** To a host whose clock is ahead with the voters', that day equals one that has really ended, whose statement must be final. So either the reset reopens the day, or the day's
later payments are missing from it. Keeping it closed only for a bank that has written it would need a signed entry for each statement, and a reader has no payment key.

**Tests.** `entry_from_the_future_makes_no_stale_statement_final` and the end of python/tests/test_history.py failed before the fix.
`node_that_lacks_a_past_reset_makes_no_incomplete_statement_final`, `stored_confirmation_makes_a_statement_final_without_a_quorum` and
`ledger_time_that_is_ahead_makes_no_fresh_statement_final` fail without the confirmation.

## Two final statements with one id

The reopened day's second statement had the id of the first, so an importer dropped it and missed credits.

| Option | Result |
|---|---|
| Hash the positions into every id | Every closed statement would be imported again after the upgrade |
| A new id for each period that lies between a reset's two times | A jump of a year would mark a year of statements, most of which never change |
| A new id only if an entry of the period follows one whose time was past its end | Chosen: exactly the periods whose end a reset has moved. The index has this in its time runs, and a scan in the epoch links. |

The id then includes the positions, so a second reset gives a third id. An interim statement's id includes them too, because it can gain entries while ledger time stands still.
`only_a_statement_that_a_reset_has_reopened_gets_a_new_id` covers the three cases.
