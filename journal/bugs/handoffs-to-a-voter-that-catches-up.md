# Handoffs went again and again to a voter that said it was catching up

**Found** by a model that tested f0bfa23b with a liar that drops its handoffs and claims no progress: 21,381 handoffs and a longest wait of 869 ms, against 5,508 and 485 without that claim.

**Cause.** That commit made such a voter suspected. An origin takes its batches back from a suspected carrier at each review, but still chose its empty lane, and no placement lasted long enough to be late.

**Fix.** A voter that is catching up is no route.

**Test.** `a_voter_that_says_it_is_catching_up_gets_no_handoffs` counts 48 without the fix.
