# Clocks within 30 s of the true time stopped the ledger

**Found** by a model tester of consensus: with two of four voters at +20 s and two at -20 s, nothing committed in 40 s.

**Cause.** The assumption Faults allows each clock an error of 30 s, but a voter applied that limit to the difference between two clocks, its own and the leader's.

**Fix.** The limit is 65 s: twice the error, and 5 s for the block to arrive. Safety never depended on it, so no version changes. The thresholds for "ledger time is ahead" in
`doctor`, the node's problems and `deploy/alerts.yml` stay at twice the limit, now 130 s.

**Cost.** A lying leader can move ledger time 65 s ahead of the voters' clocks instead of 30 s.

**Tests.** `batches_commit_while_every_clock_is_30_s_from_the_true_time` fails without the fix. `a_leader_whose_clock_is_66_s_ahead_cannot_set_ledger_time` checks the other side.
