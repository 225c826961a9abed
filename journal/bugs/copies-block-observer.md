# Retries through a second node kept an excluded bank out of every lane

**Found by** a model tester of the data path, on real processes. Release 0.3.0 has it too.

**Symptom.** After 10 to 20 large batches that went both to the bank's own node and to a voter, its node ordered no large batch for about two minutes.

**Cause.** A carrier charged the skipped copy of a committed batch as junk, which it forgives at 0.5 kB/s. The origin moved on until it had lost its allowance
at every carrier, and a member without a vote has no lane of its own.

**Fix.** Copies are a separate debt, at the same price, which commits repay. All carriers together forgive a sender 512 kB/s of large copies and 128 kB/s of
small ones. A carrier also looked at a block's skips before its entries, so it took a copy in the same block for junk.

**Not chosen.** Free copies would let a member hand one batch to every carrier, and multiply its traffic by the voters.

**Cost.** A hostile member can waste those rates on every downlink, if it commits the originals. Copies beyond them still delay the sender's next handoff: one
of 1.9 MB closes one of four carriers for about 15 s, by calculation.

**Tests.** `retries_through_other_nodes_do_not_keep_an_observer_out_of_the_lanes` in `observers.rs` failed without the fix.
`a_carrier_takes_copies_at_its_share_of_a_fixed_rate` checks the bound.
