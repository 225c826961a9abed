# Open: without lanes, faulty leaders exceed the limits on damage

**Found** when the strategies ran without lanes again. A model reviewer had noted that the move to lanes left no such test, deleted `silent-relays.json`, and made five attacks smaller.

**Restored.** `silent-relays` is back with its test, which now counts failed relays instead of pulls. The original attacks are `large-overdue-batch-flood`, `oversized-blocks`, `forged-forward-flood`
and `small-forward-flood`. The rule that `abandoned-large-blocks` lost selected relays, which the run without lanes now does for every strategy.

**What fails.** On 13 voters and 20 Mbit/s, every strategy meets every limit with lanes. Without them, the longest wait under `abandoned-large-blocks`, `oversized-blocks`, `padded-blocks`
and `silent-leaders` is 2.8 to 3.5 s, against the test's 2.5 s. It was 3.1 to 3.4 s before [the fix of the collapse](bug-collapse-without-lanes.md). Every batch is answered, and the latency returns to normal.

**Cause.** Without lanes, a leader that commits its empty first block and then stalls is replaced only once a batch is late, after three timeouts. With lanes, the leaders after a failed view get less time.

**Not fixed.** I did not try a shorter limit, because views that ended too early were one cause of that collapse.

**A second miss.** A later change of timing showed that the other limit, three times the fault-free p99 in the sixth second, had been met by chance. `oversized-blocks` has not always
recovered by then (495 ms, against about 490). `padding-leader` stays within the timeouts, keeps its view, and holds p99 at 400 to 512 ms. I had no time to try a fix.

After that change `small-batch-flood` also waits 3.1 s, and `padded-blocks` 4.1 s. Silent relays at peak load cost a correct leader its view, and batches up to 1.8 s
(`known_issue_silent_relays_end_a_view_at_peak_load`). I did not trace that. The later repairs of the fix of the collapse may contribute.

**Tests.** `known_issue_three_faulty_leaders_exceed_the_wait_limit_without_lanes` and `known_issue_a_padding_leader_triples_the_latency_without_lanes` are expected to fail.
Both use the limits with lanes, as does `no_other_kept_strategy_does_lasting_damage_without_lanes`. A first version had widened the limits for all six strategies.
`the_known_damage_without_lanes_does_not_grow` only bounds each measured miss.
