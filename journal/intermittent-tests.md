# The search for intermittent tests

The test programs that use real time ran repeatedly with 32 threads, at load averages of 100 to 250 on 32 cores. Further runs stopped the test process at random, delayed the system calls of random processes, or
shifted the wall clock of all processes to several hours of the day and across midnight. That found three faults in tests:
[the archive](bugs/archiver-tests-missed-a-move.md), [the business day](bugs/business-day-test-failed-in-the-morning.md) and [a strategy](bugs/strategy-test-lost-its-requests.md).

Four more tests failed only under injected stalls, and are unchanged:

| Test | Failed | What it needs |
|---|---|---|
| `frozen_nodes_are_passed_over_without_a_copy` | 2 of 9 runs with stops of up to 1.5 s, 0 of 35 with 0.4 s | Its pings must end within the hedge delay of 4 s |
| `reset_as_the_last_entry_makes_no_stale_statement_final` | 1 of 8 with 1.5 s, 0 of 7 with 0.4 s | A fresh read within `CONFIRMATION_TIMEOUT`, 2 s |
| `a_throttled_channel_is_not_read_and_loses_nothing` | 1 of 8 with 1.5 s, 0 of 7 with 0.4 s | Its connection must stay open. It closed, probably at the link timeout of 1.5 s |
| `limited_links` | 1 of 3 with system calls delayed by up to 200 ms, 0 of 10 without | Nodes that keep up with the load, since no batch may be refused |

The last column is from the code, not from a trace.

The console's `testPayments` missed figures that are shown only briefly, at a load average near 100. It now pays through one node and records each figure as it appears. A model's review found its patterns unchanged.
At that load, `testIdWithSpaces` failed once. A lookup that failed for any reason fell back to the trimmed id, and could show another batch. Now only `not_found` does.

Two console tests failed once each on a quiet machine. `testRestore` took the absence of the outage's banner as proof of a refresh, but the restore had ended between two refreshes; it now waits for the banner first.
`testCancellations` set a new one-time route for each case, and one request reached the node. The gateway's `change_of_the_time_zone_moves_no_value_date` failed once with its output lost, and then passed 180 runs: its cause is unknown.

After [one failure in CI](bugs/timeout-replaces-a-nodes-failure.md), the Python tests passed 28 runs and the Rust programs that use real time 5, at load averages of 60 to 100.
The limit check's short runs failed twice, from ports that overlapped those of other tests. It now stays below the promise check's ports.
