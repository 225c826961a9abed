# A tally built a certificate with fewer signers than a quorum

**Found** by a model developer, in 1 of 240,000 simulated schedules of a side branch: the `Quorum` check saw a certificate with 4 signers, for a quorum of 5.

**Cause.** The tally held a relay's aggregate on one block, and a quorum of single votes on another block of that rank. `has_quorum` counted all those single votes, but
`get_single_votes` left out each voter that the aggregate on the *other* block included. It takes a leader without lanes whose key has signed both blocks, as when it runs on two nodes.
Other nodes and clients verify a certificate, and would reject this one. The builder trusted it.

**Fix.** An aggregate displaces only the single votes on its own block, and both functions find it through `find_aggregates`. `TimeoutTally` counts the very
signatures that it combines, so it cannot have this fault. The fix costs nothing.

**Test.** `an_aggregate_on_another_block_removes_no_signer_from_a_certificate` fails without the fix.
