# Simulated schedules missed a limit on progress

**Found** by a model tester of progress: 24 of the first 60,000 schedules failed at 8dac8b7, and 18 at 53313e4. All pass at 0c54459, under the same limits. Their failures guided the fixes, so only later seeds show the remaining rate.
[guarantees.md](../../docs/guarantees.md#long-campaigns) has the last run.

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
| 4849, at 86bf401 | Without lanes, expired watched batches were dropped one in each turn of 0.4 s. No request waited. | The first one makes the node check all. | `watched_batches_that_expire_together_are_dropped_together`: 18 of 20 remain after 1 s without it |

In 7359 and 19495, a faulty leader ignored a large batch that nobody timed. They, 11758 and 50455 pass since the fixes for [faulty leaders](faulty-leaders-without-lanes.md) and
[large batches](large-batch-without-lanes.md) without lanes.

**Cost.** A debtor that was overloaded just before an outage is refused during it, instead of being queued. While most lanes are full, a starved batch becomes inline work after 2.5 s instead of about 1 s.

## Beyond the first 60,000

| Seeds that ran | Commit | Failures |
|---|---|---|
| 0 to 59,999 | 22f08dc, and again ce048ba | 4849, both times |
| 0 to 59,999 | The replicas of 65ccaf3, 8f863f8, 0c54459, 4b2eedd and 71c1cae | None |
| 60,000 to 149,999 | 65ccaf3 | 90183, 106200, 113333, 120456, 137696, each of which also fails at dcb8d30 |
| 60,000 to 299,999 | 7b5972a | 72379, 81249, 90183, 106200, 120273, 126239, 145529, 155218, 172809, 177261, 197375, 199524, 201203, 201250, 213581, 224250, 225717, 229828, 235062, 238656, 260669, 264963, 297305 |
| 300,000 to 344,999 | A draft of 91aa3dd | None |
| 345,000 to 484,999 | ef9d665 | 349144, 412068, 416908, 419437, 428326, 466238, 468767 |
| 485,000 to 559,999 | The replica of 9eff226 | 486279, 492555, 542548, 548393 |
| 560,000 to 564,999 | 7c1d41d, with drafts of 600c390 and of a further change without lanes | 563391 |
| 565,000 to 574,999 | 22f08dc | 566694 |
| 575,000 to 624,999 | ce048ba | 597186, 609662 |
| 625,000 to 744,999 | 8f863f8 | 658273, 728945 |

Seeds 72379, 145529 and 238656 failed a safety check [by a fault of the checker](checker-missed-certificate.md). All other failures are limits on progress. These causes are fixed, though a seed that passes afterwards may only have shifted:

| Seeds | Cause |
|---|---|
| 4849 | [A burst behind small blocks](burst-behind-small-blocks.md) |
| 416908 | [A debtor's used-up allowance](allowance-counts-as-junk.md) |
| 428326, 563391, 566694 | [The least credit on idle links](least-credit-on-idle-links.md) |
| 468767 | [Receipts at a lagging node](receipts-wait-at-lagging-node.md) |
| 30858 | [A muted relay](muted-relay.md) |
| 81249, 349144 | [Votes fill a slow downlink](votes-fill-slow-downlink.md) |
| 120273 | [Repeated pulls](repeated-pulls.md) |
| 126239, and probably 177261 and 225717 | [A backlog of motions](motions-end-views.md) |
| 155218, 201203 | [The least window of a large lane](large-window-collapse.md) |
| 172809, 197375, 199524 | [A late `predecessor_missing`](orphan-outlasts-backoff.md) |
| 264963 | The schedule looked for a ledger time that is ahead before a block in flight had committed, and so submitted no reset. It now looks again. |

## Open

No fix was tried for these, except as noted. [The last section](#plans-instead-of-seeds) has the test and the current state.

| Seeds that fail at 0c54459 | What the trace shows |
|---|---|
| 224250, 486279 | [An observer's censored large batch](censored-observer.md), whose fix was reverted. |
| 90183 | With lanes, one owner sends 28 copies of a batch of over 200 kB on 10 Mbit/s. All is answered after 8.2 s. |
| 106200 | With `relay_count = 1` on 10 Mbit/s, seven of 22 voters delay messages. It passed with [another relay in each view](muted-relay.md), which failed other tests. All is answered after 6.5 s. |
| 229828, 597186 | With 30 or 31 voters, some faulty, on 10 Mbit/s, timeouts of 50 ms end most views. All is answered after 11.7 and 7.7 s. |
| 113333 | A liar ignores the request for a node's first missing entries. The node buffers all later ones at its link's full rate, and asks again only then. |
| 120456 | Under overload, a leader withholds its cuts from one owner, whose lane grows to 900 kB. After the lane's restart, the oldest batches are placed last. |
| 658273 | After a long outage without lanes, backoffs of up to 2.7 s remain, and a twin's view uses one up. |
| 728945 | With BLS and blocks of 2 kB, a voter's slow processor does not catch up under load, as below. |
| 542548, 548393 | Under overload, with a twin and slow links, most views fail. A batch waits 5.8 s, or 21% of the allowed rate commits. |

The nine seeds of that test still failed at ea03a85. Their settings and the causes above share nothing that one small change would remove. A change that alters every schedule would also draw about two new failures among the first 60,000.

These pass at 0c54459 although nothing has removed their cause:

| Seeds | What the trace showed |
|---|---|
| 412068, 492555, 609662 | With BLS and small blocks, a voter's slow processor cannot check the signatures of all blocks. It falls behind again after each catch-up, in 609662 for as long as the load lasts. |
| 466238 | Faulty voters and terms of 100 ms on 10 Mbit/s delay large batches without lanes for 19 s. |
| 137696, 419437 | Twins under overload, as above. |

The times to the last answer are from dcb8d30 with the limit lifted. I did not trace the other failed seeds.

## With version 4 of the rules

The upgrade now closes an epoch, and every eighth schedule draws cancellations and freezes. At 2ed2b61, 2 of the seeds 0 to 23,999 miss a limit, and none breaks a safety rule. Neither was traced.
Seed 21659 commits at 21% of the link, where 25% is required, and seed 23240 has a wait of 5,010 ms. Seed 1590 passes, but waits 46 s, against 14 s at b0a7539.

## Plans instead of seeds

A failing seed passes after any change of timing, so a list of seeds showed neither a fix nor a regression. `campaign --plan-seed SEED` keeps the seed's cluster, faulty voters and mix of actions, and varies the rest, which gives a failure rate.

| Plan | Failed runs with the shuffled order | Later, with silence reports and the new windows | Cause |
|---|---|---|---|
| 21659 | 0 of 24 | not run | |
| 23240 | 2 of 24 | 0 of 60 | Not traced |
| 597186 | 6 of 24 | 1 of 12 | 30 voters on 10 Mbit/s with timeouts of 50 ms and terms of 100 ms |
| 9713 | not run | 7 of 100 | See below |

With the shuffled order alone, seeds 1,000 to 24,999 had one miss (4849), and one failure of the reference model's allowance check (18475). The longest wait was 18 s, in seed 1590. In the later state, seeds 0 to 11,999 had one miss (9713), and the longest wait was 7.9 s. At 55aad83, seeds 12,000 to 23,999 had none, and the longest wait was 8.7 s.

## The five failures of the first 100,000 at ab09804

Each has a scenario in `backlogs.rs` that fails without its fix, and `the_plans_of_rare_failures_keep_their_limits` runs the plans.
With the fixes, none of 60 runs failed for 47009 and for 81524. Nor did any of 60 for the other three. Those runs counted the whole time of an unechoed status; with a third and with a sixth, none of 36 failed for 9713.

| Plan | Failed runs | Cause | Fix |
|---|---|---|---|
| 9713 | 17 of 200 | The quorum needs every running voter, so an owner sends its whole window at once. No sample of the queue arrives during that burst, and the last status behind it has hardly waited. The window saw no delay, and ramped from 22 to 334 kB on 10 Mbit/s. | A status that the peer's newer one does not echo counts as queued since it left, by a quarter. |
| 47009 | 34 of 200 | A twin cast prepare votes but no commit votes, so commits needed a voter with a slower link. The credit followed only prepare certificates, and stayed at 1 MiB. | A block that is uncommitted after a third of the view timeout lowers the credit, and takes it like an unprepared one. |
| 81524 | 28 of 200 | A censoring voter acknowledged no lane with the victim's batches, and a slow voter lagged. Those lanes had no quorum, while the others kept the slow voter behind. | A late small lane that n - 2f voters hold gets 8 KiB for each round trip and 40 ms. The others pull it. |
| 63721 | 6 of 200 | Each node sent all its waiting motions to each new leader, and repeated them. That filled the leader's link in every view: with 600 motions on 10 Mbit/s, none committed in 5 s. | A node forwards and times only as many as one block takes. |
| 74605 | 58 of 200 | With `target_block_bytes = 1`, a correct leader could not order the least credit that owners expect, so views ended and batches were repeated. | After a quarter of a timeout of full cuts, the next one may take the least credit of every lane. |

**What failed.** For 9713, counting the whole time took the copies of one batch for a queue. With 31 voters on 10 Mbit/s and batches of 8 kB, 345 to 383 committed instead of 406 to 443, and one waited over 5 s.
A third gave 395 to 432, and a sixth 407 to 446. A twelfth brought view changes back to seven voters.
A quarter was chosen because the tests pass with it. The scenarios of 9713 and 81524, and `no_kept_strategy_does_lasting_damage`, each failed with a third or a sixth, so they still sit at their limits.
For 81524, a range of 32 KiB cut the scenario's longest wait from 4.3 to 3.5 s, but `committed-batch-lanes` then ended four views.
For 63721, one budget for the motions of all unprepared blocks, with timers that restart while the leader orders other motions, took 4.6 s and six views for those 600, against 3.3 s and five.
One motion at a time for each node took over 5 s. For 47009, counting every uncommitted block against a low credit left as many view changes, 18 in 4 s.

The whole time also raised the skips in `a_chained_backlog_crosses_slow_links_about_once` from 1,588-2,128 to 1,906-2,108 in five seeds, against its limit of 2,000. With a quarter it has 1,711. That test now also bounds the bytes sent.
Plan 63721 has since begun to draw requests for the queue, so it no longer has the mix that failed. Its scenario forces the cause.

**Remaining.** While the quorum needs a voter with 40% of the others' link and the load exceeds it, views still end three or four times a second. The ledger commits at that link's rate, and no batch waits 2 s.

## The three failures of the first 100,000 at 766001fb

| Seed | Cause | Fix | Its plan, before and after |
|---|---|---|---|
| 87895 | [Short epochs kept a backoff](backoff-outlasts-epochs.md) | A quickly closed epoch halves it | 10 and 0 failures in 1,000 runs |
| 61132 | Under overload a faulty leader omitted one owner. On full links its handover and the restart of its lane were both due after three timeouts. The restart withdrew the handover's cause, and the owner's queues lengthened the next wait. | Under congestion the restart takes six timeouts, and queues extend the wait for a handover only to 1 s | The longest wait in 60 runs: 5,141 and 3,527 ms |
| 47009 | The quorum needed a voter with 10 Mbit/s. It asked up to five sources for the same ranges, whose answers were all in its own queue, and fell seconds behind. | The time for a response doubles with the downlink's queue too, and a later block is requested once while that queue is 50 ms | The longest wait in 400 runs: 5,558 and 4,249 ms; 52 and 38 runs had one over 3 s |

The tests are `short_epochs_end_the_backoff_and_the_small_blocks_of_an_outage`, `an_owner_that_the_leader_omits_under_overload_gets_a_handover_before_it_restarts_its_lane` and `a_voter_with_a_full_downlink_repeats_few_requests`.

**What failed,** for 47009. No early request at all on a full downlink left a wait of 5,683 ms in 100 runs. A stricter test before a backoff is reset changed no run of 12.
Keeping the backoff after a failed view, and raising it at voters whose timer was half over, gave 11 views instead of 14 in a scenario. On top of the fix it gave 35 runs over 3 s instead of 38, and the same longest wait, so it was not kept.

**Remaining.** A handoff to a faulty carrier that reports a queue waits 2.5 s, so an omitted owner's batches still take about 3 s under overload.

## Later campaigns

| Commit | Schedules | Failures |
|---|---|---|
| 8d0fccac | The first 100,000 | None |
| With the [new delay estimates](../quorum-distance.md) | 19,000 | 2 |
| 2109b320, before its last fix | 4,000 | 81002700 |
| 246aa4ee | 12,000 from 95,000,000 | 95003217, a wait of 5,189 ms under overload |
