# The simulator's checker reported a correct vote as unjustified

**Found by** the campaign at 7b5972a: seeds 72379, 145529 and 238656 failed the safety check `Justification`.

**Cause.** In 72379, a forking leader attached timeouts that rank above its block's parent. The voter held a quorum of timeouts of its own that allow that parent, which had committed, so its vote was correct.
The checker allows this only if it has seen the parent's certificate. With lanes each voter builds that itself, and only the liar's proposal carried it. The replica has no fault here.

**Fix.** The checker also learns a certificate from such a proposal, if its quorum and signatures are valid. With only that change, all three seeds pass at that commit.

**Test.** `own_timeouts_justify_a_vote_only_on_a_certified_parent_of_their_rank`, which failed without the fix. It still requires the violation for a certificate below the quorum, and for own timeouts that rank higher.
