# A faulty first node throttled a gateway's chain

**Found by** a model tester. A node that passed one link in 300 ms held 200 payments a second for 7.5 s at a time, with a median of 3.7 s, and was never left. Nothing was lost.

**Cause.** A link's hedge timer starts when its predecessor has a result, so only the forced hedge at a quarter of the timeout ended the wait. The next chain began at that node again. A comparison cannot move a chain, since the rival lacks the predecessor of each copy.

**Options.** An earlier hedge of each head would copy a whole backlog to another node whenever the ledger itself is overloaded, and a liar would shorten its interval.

**Fix.** The batches move once another node has twice in a row answered a link that the first node had held for 4 s. One such wait can be an outage. In one run of 40 s, the tester's median fell from 3,758 to 50 ms.

**What remains.** The first two waits, and a node that answers each link just before the forced hedge.

**Test.** `a_chain_leaves_a_node_at_which_it_is_overtaken_twice_in_a_row`.
