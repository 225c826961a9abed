# Without lanes, short timeouts on slow links did not recover

**Found** by the campaign, in seeds 1590, 4849 and 11758: about 25 voters, a timeout of 20 ms and 10 Mbit/s.

| Cause | Fix |
|---|---|
| A handover ended each view once its empty first block had committed. | A leader with work, or with a block under way, has four timeouts until its first entry, and after a failure. |
| Only the first recipients of a slow block saw their timer expire and backed off. One quick block reset the backoff. | Each voter backs off after a view that commits no entry and leaves a block. The backoff falls in steps. |
| Waiting work and catch-up kept their short limits while commits had a backoff. | They share it. |
| Every voter repeated its forwards each two timeouts, and origins their overdue motions, which filled the leader's downlink. | Both pause in proportion to the bytes of all copies. |
| A collector sent 28 copies of each block. | It uses relays for large messages. |

With `--voters 29`, 18 of the first 6,000 seeds failed without lanes. Of the first 12,000 I then ran those with slow links and either short timeouts or bursts: only seed 3433 failed. It passes after the later changes, perhaps only because they alter its run.
None of the first 60,000 ordinary schedules without lanes fails.

Seeds 7359 and 19495 were [an untimed large batch](liars-stop-staged-batches.md). A later run of 19495 had it at a member without a vote, which cannot complain. Its handover request now starts the leader's term.

**Cost.** After an outage a faulty leader has the commit timer's backoff for waiting work too, and a restarted voter can wait four timeouts for its handover instead of one. Without its cap of 2 s, that failed seed 38116.

**Tests.** `a_collector_with_short_timeouts_recovers_on_10_mbit_s` was the expected failure, with the same seeds. `a_leader_that_censors_an_observers_large_batch_on_an_idle_ledger_has_one_term` fails without the rule on the term.
