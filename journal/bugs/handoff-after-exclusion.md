# An excluded member kept a handoff for ever

**Found by** the simulator's campaign: the member reported a `mempool_count` of 1 without end. No request was affected.

**Cause.** A handoff and the commit that ended the epoch arrived in one turn. Admission ran after both, and queued the batch for a lane that no longer existed.

**Fix.** Admission requires an own lane. Without lanes it already checked that the node still leads. The origin places the batch again at the boundary, so there is no cost.

**Test.** `a_voter_keeps_no_handoff_that_arrives_together_with_its_exclusion` in `observers.rs`. It failed without the fix.
