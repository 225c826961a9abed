# Without lanes, handed-off batches wait long on saturated processors

**Found** by `meridel-lab bench --voters 151 --duration-s 15` on a host whose hypervisor took up to 54% of the processors. Two of six runs left 1,032 and 21,542 batches unanswered, with a p99 of up to 25 s and no violation.

**The count is the load generator's deadline.** It repeats each refused batch until 10 s after the load. Both runs were still committing then, the worse one 1,516 batches in its last second, and the errors that they print are refusals.

**I found no collapse that outlasts its cause.**

| Run | Overload | Afterwards |
|---|---|---|
| Simulator, 66 voters with BLS, 2,000 batches/s, processors 30, 100 and 300 times slower for 12 s | At most 98 commits a second | In the second second, nothing is refused and the p99 is under 60 ms. |
| The same with 100, between periods at 10 times slower, which is also an overload | No commit for 11 s | The rate takes 10 s to return to 1,200. |
| 66 real voters with BLS on six cores of a busy machine, 200 batches/s with repetitions, confined to one core for 12 s | 8 s without a receipt | The backlog is gone after 8 s. Nothing is unanswered. |
| The same with 150 batches/s, confined for 70 s | About 10 commits a second | The backlog of about 10,000 is gone after 32 s. Nothing is unanswered. |
| The same with 300 batches/s and `--drop-refused`, overloaded from the start | 10 s without a receipt | The full rate after about 6 s. Nothing is unanswered. |

Two more runs of those 66 voters, with 400 and 500 batches/s, got only about 2.6 cores from the busy machine. They were overloaded before the confinement, and never drained, so they do not show whether a backlog of 20,000 repeated batches clears. Two clusters of 33 voters with about one core each, side by side, committed 9 batches/s with repetitions and 11 without, and changed views every few seconds. So the rate falls much further than the processor time, but not because of the repetitions.

**But answers are slow during the overload.**

- An origin's first handoff window has 64 KiB, about 119 batches. Those have left it, so it cannot refuse them. After a failed view they return to the head of its backlog, and leave through a window of about one batch. The busiest bank's then wait 11 s with 13 voters and 41 s with 66, on processors that are 100 times slower, and nearly all its new batches are refused meanwhile.
- A backlog ages by at most 100 ms for each commit until it first reaches its limit, so that an outage refuses nothing. With rare commits, the first refusals took 4 s in the simulator, and with none they waited for the end of the stall.

**Not changed.** An origin could answer those batches with `unavailable`. That would replace a late receipt with an unknown result, and send their clients to other nodes that are overloaded too. A smaller first window would limit every busy bank after each start. I tried neither.

**Tests.** `known_issue_handed_off_batches_wait_long_on_saturated_processors` is expected to fail: a batch waits 8 s. `the_excess_is_refused_and_the_rate_recovers_once_the_processors_are_fast_again` checks the recovery.
