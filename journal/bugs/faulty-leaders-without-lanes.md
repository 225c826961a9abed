# Without lanes, faulty leaders and relays exceeded the limits on damage

**Found** when the strategies ran without lanes again, after a model reviewer had noted that the move to lanes left no such test. All figures are simulated.

## Stalling leaders

Three adjacent ones among 13 voters delayed a batch by 2.4 to 3.6 s over eight seeds, against a limit of 2.5 s.

| Cause | Fix |
|---|---|
| A leader that proposed nothing had the three timeouts that allow for a queue. | `omissions.rs`: it has one, unless a peer shows that this node has missed a block. |
| Three stalls left each origin a window of 1 KiB for its backlog. | A stall leaves all origins together one initial window. |
| A voter whose relay withheld a block asked that relay for it, up to three times. | It asks another voter, and prefers peers without an unanswered request. |

The five strategies now cost 1.7 to 2.4 s over 20 seeds. **Failed:** sending timeouts to all after half a timeout gained 0.3 s, and doubled the view changes of 65 overloaded voters.
Letting the short limit request a handover replaced correct leaders.

## A padding leader

It stayed within the timeouts, and held p99 at about three times the usual. A batch is now late after 0.6 timeouts while blocks consist mostly of the leader's own bank's batches.
All three faulty leaders are replaced on 20 of 20 seeds, and p99 returns to normal.

**Failed:** the same limit for the batches of any debtor replaced two or three correct leaders in 3 s of peak load, whose own p99 is 390 ms. So a leader that pads with an accomplice's batches
looks like a correct one with a busy member, and has the regular three timeouts.

## Silent relays

This was no regression. At peak load they ended a correct leader's view on 7 of 8 seeds in 0.3.0, and on 6 of 8 both at 07a760c and at 4c6e2f2; the test had passed by its seed.
The first repair waited for an extrapolated transfer time, and the second relay was often faulty too, so the third attempt came after the timeout. The leader also blamed the slowest correct relay of each commit, whose aggregate it no longer records, and so kept turning to unknown ones.

A repair now follows the relays' measured answers, covers all blocks of the failed relay at once, and no relay is rated after a commit. Once one has failed, the leader keeps to those that have worked, and the commit timer is 1.5 timeouts after a view's first certificate. No view ends on 10 of 10 seeds.

**Cost.** Without lanes, a leader that freezes with a block under way is replaced half a timeout later. A correct leader whose own bank dominates a busy ledger can lose its term early.

**Tests.** `no_kept_strategy_does_lasting_damage_without_lanes`, `a_padding_leader_does_not_triple_the_latency_without_lanes` and `the_leader_avoids_silent_relays_and_keeps_its_view_at_peak_load`
were the expected failures, with the same limits and seeds, and three more seeds for the relays. `a_padding_leader_is_replaced_without_lanes` requires the three view changes, of which there were none.
