# Open: some simulated schedules miss a limit on progress

**Found** by a model tester of progress: 24 of the first 60,000 schedules failed at 8dac8b7. At d3d2b37 and at 53313e4, the same 18 fail, and none breaks a safety check. The limits are unchanged.

    crates/sim/run campaign --schedules 60000 --max-failures 200 --allow-unreached

| Check | Seeds | Cause |
|---|---|---|
| `Throughput` | 1890, 9325, 13576, 23300, 48276, 49822, 51001, 54624, 55670 | Under fourfold overload on 10 or 25 Mbit/s, a batch waits over 5 s; in two seeds some have no answer when the check ends. In three runs that I read, the longest waits were of batches admitted in the first second. No fix was tried. |
| `Progress` | 4849, 11758 | With `collector`, a timeout of 20 ms and 10 Mbit/s, the leader's n - 1 copies of a block outlast most views. [Bounding overdue work](bug-collapse-without-lanes.md) was not enough. |
| `Progress` | 7359, 19495, 21106, 50455, 52658, 58312, 59602 | Not traced to a cause, so I do not know that each recovers. 50455 has 151 voters. |

Any change to the replica alters each run, so most of these seeds apply to that commit alone. The seeds of the [lost proposal](bug-lost-proposal.md) pass. No million schedules have run with lanes.

**Tests,** all expected to fail: `known_issue_untraced_schedules_miss_the_limit_on_progress`, `known_issue_a_batch_waits_over_5_s_under_overload_on_slow_links` and `known_issue_a_collector_with_short_timeouts_recovers_slowly_on_10_mbit_s`.

## The two small drills

[limited-links.md](limited-links.md) left two drills on seven voters out of the tests, because they failed now and then. Each passed 24 of 24 runs in one series, at load averages of 45 and more. In an earlier series,
`limited-links` failed 9 of 24 and `saturated-links` 2. All nine fell into the minutes in which 151 other nodes starved the machine. Their conditions are on wall-clock time, so they stay outside the tests, and
`seven_voters_meet_the_conditions_of_the_link_drills_from_a_cold_start` checks them in the simulator.
