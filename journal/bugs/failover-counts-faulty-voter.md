# One failover drill stopped the ledger beside a faulty voter

**Found by** a model tester of the operator's tools.

**How it showed.** One of four voters was cut off from its peers, or had a clock 120 s ahead. Another bank's `failover submit` passed its check, and nothing committed after its first motion.

**Cause.** The check counted each node that reported `voting`. A node learns that it lags only from connected peers, and its state ignores its clock.

**Fix.** A voter counts only if its clock is within 60 s of the voters' median, and it sees enough of the other counted voters as `voting` to form a quorum with them. That also covers a broken link between two voters, which no state of a single node could express.

**A failed attempt.** The first limit was 30 s. A model tester of the fix had a failover refused with clocks at -16 and +16 s, which are both correct.

**Same mistake elsewhere.** The console and the `quorum` check of `doctor` use the own node's view, so they do not count a cut-off peer. `doctor` did count one with a wrong clock, so that a rolling restart could stop the ledger, and now takes it off the margin. The console has no peer's clock, and still counts it.

**Cost.** A failing check takes a second longer, because it asks twice.

**Test.** `failover_does_not_count_a_voter_that_is_cut_off_or_has_a_wrong_clock` failed without the fix. It also has a clock 50 s from the others, which must pass. `doctor_does_not_count_a_voter_with_a_wrong_clock_as_margin` failed with `ok`.
