# Without lanes, a leader that padded lightly kept its term

**Found by** a model's review of changed tests: `a_padding_leader_is_replaced_without_lanes` had been changed to pad two and four times as much.

**Cause.** The rule looked at single blocks of over 16 KiB, and at waits of 0.6 timeouts. Once blocks overlapped, the 2.4 Mbit/s of `padding-leader` gave smaller ones, and no batch waited that long: at most 110 ms for its proposal, against 56 without padding. p99 was 1.3 times the usual.

**The difficulty.** That strategy only submits valid batches of the leader's own bank. A correct leader whose bank sends 93% of the load does exactly the same, so no rule can replace one and keep the other. 0.4.0 replaced both by failing their views.

**Fix.** The term ends once the leader's own bank has had, in each of three consecutive timeouts, over 16 KiB and over three times the bytes of all other banks, which had some (`view_change/padding.rs`).
A correct leader resigns as at the end of any term, and the followers complain one timeout later. No view fails, so no backoff grows and the next leader keeps the block size. Periods after a failed view do not count.

**Cost.** A correct leader whose bank sends over three quarters of the load leads for about a second instead of 30. That adds no view change to a rotation, but shortens it by one term in n: under 2% above 64 voters. A sole payer keeps its term.

**Not chosen.** A lower limit on the wait would have to be near the usual wait, and would fail views. Padding below three quarters, or with an accomplice's batches, still has the [earlier rules](faulty-leaders-without-lanes.md).

**Tests.** `a_padding_leader_is_replaced_without_lanes` has the kept strategy at 4 Mbit/s again, as well as the larger ones, and has no view change without the fix. `only_lasting_padding_beside_other_banks_ends_a_term` has the rule.
