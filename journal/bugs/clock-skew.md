# Clocks within 30 s of the true time stopped the ledger

**Found** by a model tester of consensus: with two of four voters at +20 s and two at -20 s, nothing committed in 40 s.

**Cause.** The assumption Faults allows each clock an error of 30 s, but a voter applied that limit to the difference between two clocks, its own and the leader's.

**Fix.** The limit is 65 s: twice the error, and 5 s for the block to arrive. Safety never depended on it, so no version changes. The thresholds for "ledger time is ahead" in
`doctor`, the node's problems and `deploy/alerts.yml` stay at twice the limit, now 130 s.

**Cost.** A lying leader can move ledger time 65 s ahead of the voters' clocks instead of 30 s.

**Tests.** `batches_commit_while_every_clock_is_30_s_from_the_true_time` fails without the fix. `a_leader_whose_clock_is_66_s_ahead_cannot_set_ledger_time` checks the other side.

## That fix weakened the limit on a lying leader

The documents of 0.3.0 promise both progress with clocks 60 s apart and a limit of 30 s from each voter's clock. No leader that uses its own clock can meet both,
and the first fix gave up the second for every cluster, also one with exact clocks.

The limit is 30 s again. Between 30 and 65 s, a voter accepts a block only if f + 1 other voters report a clock near its time, so a correct clock is.
With clocks that agree, f liars move ledger time by at most 30 s, as in 0.3.0. Of 2f + 1 correct clocks within 60 s, f + 1 lie in one half of the range, so each of those can lead.
A leader whose clock is alone loses its view, as in 0.3.0.

Rejected: a leader that chooses a time which a quorum's reported clocks accept. Liars that report a clock and then do not vote make most leaders choose wrongly,
and covering the most clocks lets one liar shift an honest leader's time.

`f_voters_cannot_move_ledger_time_over_30_s_from_the_other_clocks` failed at 31 s before this change. `an_exact_quorum_commits_with_any_clocks_within_30_s_of_the_true_time`
tries 64 combinations that the rule must let through.

The threshold for "ledger time is ahead" is 60 s again too, as 0.3.0 documents it: `ledger_time_is_ahead_from_60_s` fails at 130 s. The same threshold postpones final statements and refusals.
A lying leader among clocks that are themselves up to 30 s off can exceed it, as in 0.3.0. That costs an alert or a delay.

## A voter with a wrong clock counted towards the quorum

A model reviewer noted that the console and the metrics counted a voter that refuses every block. Only `doctor` compared clocks.

A health report now carries the sender's clock, at 8 bytes. A node reports `lagging` while its own is beyond the limit from more than f voters, so that liars cannot cause it, and from most that it reaches.
A new state would have broken the released clients' decoding. The node stays ready, because it still serves its clients. Judging by refused blocks would show nothing while the clocks prevent every commit.

`a_voter_counts_only_while_its_clock_lets_it_vote` tests both sides of the limit. `doctor_does_not_count_a_voter_with_a_wrong_clock_as_margin` counts 3 of 4 on real nodes. Both fail if a node never judges its clock.

A model tester also passed `doctor` with clocks at -15, 0, 0 and -70 s, each within 60 s of the median. It and `failover submit` now take the largest group whose clocks are within 60 s of each other
(`a_clock_near_the_median_can_disagree_with_the_others`). That test fails with the range around the median. The tester's script failed before the fix, and passes.
