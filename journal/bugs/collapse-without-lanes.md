# Without lanes, one pause started a collapse that sustained itself

**Found** by a model tester of progress: 65 voters on 10 Mbit/s carried 30 batches/s until their leader paused for 4 s, and 5 to 12 a second a minute later. Campaign seed 4849 of 8dac8b7 shows it too.

The table follows `crates/sim/run load --voters 65 --mbit 10 --rate 200 --duration 8`, about twice what those links carry. Before the fix, 39 batches had a receipt 30 s after the load and 392 had no answer.
Each row adds to the one above, and is one run.

| Cause | Fix | Result |
|---|---|---|
| Each voter forwarded every debtor's overdue batch to each new leader, n x n copies. The leader put 32 KiB of them into a block, whatever its budget. | A voter forwards and times only its oldest watched batch, since one overdue batch suffices for a complaint. They get half of the budget. | All answered 4 s after the load |
| The leader repaired a block after 63 ms, when it was still on the leader's own link, and went on after its view had failed. | No repair after a timeout. None before half of the relays have voted and have had time for their copies, or else before 3/5 of a timeout. | 51 instead of 9 commits in the first second. With `--skew 0`, 13 view changes instead of 11. |
| The 64 copies of a view's first block took 450 ms, against a timeout of 320 ms. | The commit timer starts again with that block's certificate, and nothing is repaired before it. | With `--skew 0`, 3 view changes |
| With batches of 7 kB, each origin's copies for all voters filled its link. A view that failed by one timer reduced the other's backoff. | An origin pauses in proportion to those bytes. A failed view reduces no backoff. | Such a load (`--rate 20 --transfers 170 --skew 0 --duration 5`) drains in 19 s; before, a third was unanswered after 30 s. |

I rejected forwarding from only f + 1 voters. A faulty origin could send its batch to the others, which would then complain about a correct leader.

**Cost,** only without lanes. A faulty leader can keep its view for one more timeout. With colluding debtors it can delay a censored bank's turn at the watchers; that bank's handover request and the term still bound this.
Under overload on such links, views still change every few seconds.

**Test.** `sixty_five_voters_on_10_mbit_s_carry_their_load_again_after_a_pause_of_the_leader` leaves 393 of 483 batches unanswered without the fix.

## The same with motions

Campaign seed 11758 then showed six motions in one block, proposed again in every view. With 21 overdue motions, 31 voters on 10 Mbit/s committed nothing in 12 views. Proofs and motions
now follow the same two rules: one is watched at a time, and they count against the budget. `overdue_motions_of_many_voters_commit_on_10_mbit_s` fails without that.
