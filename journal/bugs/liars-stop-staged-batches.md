# Without lanes, liars could stop or delay large batches

**Found** by model testers and a model reviewer, by reading, and the first also on real nodes by a model tester of the core. Each lead was then reproduced in the simulator, in `staged_batches.rs`. Each test of the table failed without its fix.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A leader ignored batches over 8 KiB and kept its view. On an idle ledger its term never began. | Only small batches were timed. | `staging/timer.rs`: the origin complains and requests a handover. | `a_leader_that_censors_only_large_batches_is_replaced` |
| False holders kept a batch of 170 kB from a quorum. | Each fragment extended a download, up to the 42 s of the largest batch. The next holder asked was the next liar. | Fragments count up to the listed size. A voter that is much slower than f + 1 others asks a second, pseudo-random holder. | `false_holders_cannot_delay_a_batch_with_endless_responses` |
| Four false origins at 64 kB/s took all of the leader's downloads. | A fixed limit of four, and every new leader began with the same banks. | Beyond four, a download starts after 2 to 4 s. The order is random in each view; that part has no test of its own. | `false_offers_with_endless_responses_do_not_take_all_of_the_leaders_downloads` |
| Every voter downloaded batches without a predecessor again and again. A correct batch took 2.7 s instead of 1.2. | The leader listed them. | It lists a batch only after its predecessor. | `offers_without_a_predecessor_are_not_spread_and_delay_no_other_batch` |
| No adversary altered a staged block. | `find_proposal` ignored it. | Adversaries read and replace it, and `truncate` shortens it and inventories. | `a_leader_that_equivocates_on_a_staged_proposal_is_excluded` |

**Not a bug.** A staged batch does not outlive its payment key, because each view checks the cache again. `a_staged_batch_does_not_outlive_its_payment_key` passed before these fixes.

**Cost and limits.** Each censoring leader delays a large batch by 4 to 11 s, or by that for each doubling of the holders. A long queue of large batches at a correct leader can cost a handover, and the origin's budget for them;
the copies outlast it. A liar still gets one origin's turn at the leader, of up to 4 s. A member without a vote cannot complain, so its large batch can wait for the leader's term.

**Also.** The new order exposed a voter that downloaded from its relay, got that relay's blocks late, and asked the same peer for catch-up. It now asks another.
`the_largest_batch_through_every_node_commits_on_10_mbit_s_and_delays_no_small_one` failed without that.

**A fault of the timer,** found by a model tester of the replica: an origin on 1 Mbit/s requested a handover during its own upload, and each next leader began again. The upload now stops the timer,
for up to 10 µs a byte, which a censoring leader can add to its delay. `an_origin_does_not_blame_the_leader_for_its_own_slow_upload` failed without that.
