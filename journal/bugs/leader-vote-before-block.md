# A leaf that led lost its own vote

**Found by** the strategy `blaming-children` in the simulator, before any release. With f voters that cast no vote, views were lost in which the leader lacked every commit vote.
On 151 machines with 37 frozen voters, four views in a row each swapped all hubs and ended. That fits this cause, but the logs do not prove it.

**Cause.** The leader votes when it proposes, so its vote reaches its parent before the block does. The parent's collector takes only votes on blocks that it holds. The leader then had a quorum, and the hubs one vote less.
With any spare vote that went unnoticed.

**Fix.** A parent adds the leader's vote from its tally when it casts its own.

**Test.** `a_leaf_can_lead_with_f_frozen_voters`.
