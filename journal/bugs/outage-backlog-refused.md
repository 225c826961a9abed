# The backlog of an outage was refused, and newer batches overtook it

**Found** on 31 machines: a batch waited 9.7 s after a partition of 4.3 s. A site that returned cost a failed view.

[recovery-after-outages.md](../recovery-after-outages.md) has the causes, the fixes and what is left.

| Test | Without the fix |
|---|---|
| `the_backlog_of_a_partition_settles_the_oldest_first_and_none_of_it_is_refused` | Its first case refuses 693 batches |
| `the_turn_of_a_voter_that_is_catching_up_is_skipped` | Longest waits of 429 and 386 ms |
| `batch_without_a_permit_returns_to_the_first_node`, `batches_of_a_broken_connection_return_to_its_node_if_the_next_is_overloaded` | Both fail |
| Python's `test_a_batch_without_a_permit_returns_to_the_first_node` | Fails |
| `heartbeats_leave_at_the_end_of_a_pause` | No byte leaves |
| `only_servers_whose_shares_are_too_small_tolerate_the_delays_of_busy_hosts` | 1.2 MB in 200 ms, which is the least share alone |
