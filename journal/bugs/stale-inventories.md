# Nodes requested staged batches that had committed

**Found** by a model tester of the core, as a lead: one node sent about 25 useless requests a second for a term. In the simulator, one batch of 83 kB was requested 26 times in the next five terms,
and often downloaded again. I did not reproduce the tester's rate. A leader repeats a refused request every quarter of a timeout, which would give it.

**Causes.** A node told every voter of a new copy, but only the leader of any other change.

| Stale state | Effect | Fix |
|---|---|---|
| An origin's offer | Each later leader requested the batch. | The end of an offer goes to every voter. |
| The copies of a follower that now leads | They looked like its listing, so voters that had dropped the batch downloaded it, and kept it for the next time. | A new leader sends its inventory if any voter may have an older one. Voters start no download for two round trips after a view change. |

**Cost.** One more inventory to each voter for each batch, and those two round trips.

**Test.** `no_node_requests_a_committed_batch_in_a_later_view`. Its scenario had 44 requests with only the first fix, and 13 without the wait.
