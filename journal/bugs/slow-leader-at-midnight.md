# A leader's slow clock stopped a bank's payments at midnight

**Found by** a model tester, on real processes. With the leader's clock 25 s behind, which is allowed, the gateway answered after 23 s at 00:00 UTC, and `submit` exited 5.

**Cause.** A sender takes `history_check.date` from ledger time, which is the leader's clock. The other nodes compared it with their own clocks, so no date satisfied both.

**Fix.** While the committed ledger time is still on the check's day, and its own clock is at most 65 s past that day, a node checks the batch at the day's last millisecond. The leader's block decides.
If that block is of the next day, it skips the batch, and the node then refuses it.

| Option | Why not |
|---|---|
| Let the ledger accept yesterday's check for a minute | The duplicate table forgets ids at midnight, which is the reason for the check's date. |
| Repeat the batch for longer in `submit` | Payments would still stop for as long as the clock is behind. |
| Check every item at the committed time | On an idle ledger that time is old, and expired items would enter the lanes. |

**Test.** `a_history_check_counts_by_the_leaders_clock_at_midnight` gets `stale_history_check` without the fix. Its second half shows that a check which is really stale is still refused within a second, without a view change.
