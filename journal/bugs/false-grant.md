# One voter without a grant kept a node out of every lane

**Found by** a model tester of consensus and lanes, on real processes.

**Symptom.** After six short outages, with one voter that reported a grant of 0, a correct node gave 55 receipts in 15 s instead of 930, and refused a large batch.

**Cause.** An outage makes every carrier that holds a batch late, the own lane included. The origin then dropped all avoided routes if any other existed. The liar
never held a batch, so it was the only route, for up to 64 s.

**Fix.** Avoided routes are dropped only while more than f others remain, one of which is then correct. Otherwise they rank last. The own lane also stays while no
other route has a grant, since a correct carrier with a backlog reports 0 too.

**Not chosen.** Counting only routes with a grant lets a liar do the same with a grant of one byte.

**Cost.** Under load, a node with few timely carriers uses late ones again sooner.

**Test.** `a_carrier_without_a_grant_does_not_replace_the_avoided_ones` in `outbox/tests.rs`. Without the fix nothing was placed.
