# Without lanes, a faulty leader held up an observer's large batches for its term

**Found** by the campaign, in seeds 224250 and 486279 at 7b5972a and 9eff226.

**Cause.** Voters watch only small batches, and only a voter's request ends a view. A member without a vote timed its large batch, but could only start the leader's term.
A client that asks further nodes was not affected.

**Fix.** The member sends a late batch to one voter, at the bulk pace (`staging/escalation.rs`). That voter verifies it, and submits and times it like a client's. It holds one for each member at a time,
which is less than its API takes. The member also places a large batch while it has no connection to the leader, instead of refusing it.

**Rejected.** A handover budget that all such members share: a hostile one could spend it, and would end views of correct leaders.

**Cost.** One more message in peer protocol 4. After one late batch, each of the member's large batches leaves it twice until the view ends. A leader that censors the batch itself is replaced only after
two timers, the member's and the voter's, and each faulty voter that the member tries adds two more.

**Tests.** `a_leader_that_ignores_an_observer_does_not_hold_up_its_large_batches` has the limit of the expected failure. It and `a_leader_that_censors_an_observers_large_batch_is_replaced` fail without the fix.
`a_voter_takes_one_valid_escalated_batch_at_a_time_and_only_from_an_observer` checks the limits.
