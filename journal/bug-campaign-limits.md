# Simulated schedules missed a limit on progress

**Found** by a model tester of progress: 24 of the first 60,000 schedules failed at 8dac8b7, and 18 at 53313e4. All pass at 6fe2036, under the same limits.
[guarantees.md](../docs/guarantees.md#long-campaigns) has the last run.

    crates/sim/run campaign --schedules 60000 --max-failures 200 --allow-unreached

Any change to the replica alters each run, so a seed applies only to its commit. Each test named below failed with the fixes turned off together.

| Seeds | Cause | Fix | Test |
|---|---|---|---|
| 1890, 23300, 48276 | Under overload, only a carrier that drops handoffs has a free lane. A late batch went to another such carrier, for 2.5 s each. | An old batch takes the own lane, whose least window is larger in small clusters. A carrier with an old batch is avoided. | `a_batch_that_carriers_drop_under_overload_is_answered_in_time` |
| 9325, 13576 | Each view change restarted the timer of a lost batch. | Time with commits always counts. | `view_changes_do_not_hide_a_lost_batch_while_others_commit` |
| 51001, 54624, 55670 | The backlog aged only with commits, so failed views and a lagging node stopped the refusals. | All time counts for 3 s after overload. Lag is measured against every claim. | `overload_is_refused_in_time_although_commits_pause` |
| 49822 | The first handoff windows of 31 origins hold 2 MB. | While most lanes are full, recent commits bound the handoffs. | `while_most_lanes_are_full_an_origin_hands_off_only_what_has_recently_committed` |
| 21106, 52658 | Every waiting proof and motion was verified again at intervals and after each decision, which filled slow processors under BLS. | The ledger remembers what it has verified, and the periodic check covers only expiry. | `waiting_proofs_and_motions_are_not_verified_again_and_still_expire` |
| 59602 | Without lanes, large batches never grew the window after a stall, so one left in each round trip. | They do. | `large_batches_restore_the_handoff_window_after_a_stall_without_lanes` |
| 58312 | One slow sync kept an idle node's view timeout at 2 s. | The estimate decays. | `the_estimated_sync_time_decays_while_no_sync_runs` |
| 231554, 250122, during these fixes | With blocks of one item, each copy of a committed batch took a block. | A block after skipped copies may be larger. | `copies_of_committed_batches_do_not_take_a_small_block_each` |
| 4849, at 86bf401 | Without lanes, expired watched batches were dropped one in each turn of 0.4 s. No request waited. | The first one makes the node check all. | None but that seed with simulated signatures, which fails without the fix |

In 7359 and 19495, a faulty leader ignored a large batch that nobody timed. They, 4849, 11758 and 50455 pass since the fixes for [faulty leaders](bug-faulty-leaders-without-lanes.md) and
[large batches](bug-large-batch-without-lanes.md) without lanes.

**Cost.** A debtor that was overloaded just before an outage is refused during it, instead of being queued. While most lanes are full, a starved batch becomes inline work after 2.5 s instead of about 1 s.

## Open: seed 30858

It passes at 6fe2036 and fails at 86bf401. It has `collector`, one relay, terms of 100 ms and blocks of one item. At its end the relay is faulty, views take about a second, and the backoff is at its maximum.
Blocks still commit. I did not trace it further or try a fix. `known_issue_a_faulty_single_relay_slows_recovery_with_short_terms` is expected to fail.

## Open: batches of 8 kB on 31 links of 10 Mbit/s

One lane then carries two or three batches a second, and those admitted in the first 300 ms wait up to 6 to 8 s (three runs). The campaign's batches have 4 kB, and its longest wait was 4.9 s at 74d763c, so other
seeds will exceed 5 s. `known_issue_a_batch_waits_over_5_s_under_overload_on_slow_links` is expected to fail. These attempts were dropped:

| Attempt | Longest wait in three runs |
|---|---|
| Each origin breaks ties between lanes in another order | 5.2 to 6.3 s, and `handoff-flood` missed its limit |
| A carrier with a queue grants voters nothing | 5.0 to 5.7 s |
| That, with 4 s for the own lane and a least window of 2 KiB | 5.3 to 5.5 s |

Answering `unavailable` after 4 s would pass the check, but would settle no batch sooner.

## The two small drills

[limited-links.md](limited-links.md) left two drills on seven voters out of the tests, because they failed now and then. Each passed 24 of 24 runs in one series, at load averages of 45 and more. In an earlier series,
`limited-links` failed 9 of 24 and `saturated-links` 2. All nine fell into the minutes in which 151 other nodes starved the machine. Their conditions are on wall-clock time, so they stay outside the tests, and
`seven_voters_meet_the_conditions_of_the_link_drills_from_a_cold_start` checks them in the simulator.
