# A client's hedges slow its own node on a shared link

**Found by** a model tester of the core. With 31 voters on 10 Mbit/s, `meridel submit` on its node's host took 132 s for a file of 1.9 MB, and 58 s if it could reach only that node. It is open.

**Cause.** The hedge delay ignores the size of the request. The uploads to further nodes take the link from the own node, which is sending the same batch to the voters.

**Not tried.** A delay that grows with the size lets a withholding node hold up a large batch for longer than the documented 4 s, also on fast links. One upload at a time needs its progress, which the socket's buffer hides,
and a node that reads slowly would then hold up the hedges. Both trade a bound under faults for speed without them.

**Since voters [forward large batches](../large-batch-trees.md),** the own node sends two copies instead of 30, and the nodes that the client asks send none again: 5 to 6 s in the simulator, with or without three such copies.
But the simulator and the lab give clients unlimited links, so the time with a shared one has not been measured again. A hedge delay of 2 us for each byte, within today's limit of 4 s, would leave one upload in that time; it is the next thing to measure.

**Test.** `known_issue_hedges_of_a_large_batch_share_a_slow_link` shows the concurrent uploads, and not the times.
