# A client's hedges slow its own node on a shared link

**Found by** a model tester of the core. With 31 voters on 10 Mbit/s, `meridel submit` on its node's host took 132 s for a file of 1.9 MB, and 58 s if it could reach only that node. It is open.

**Cause.** The hedge delay ignores the size of the request. The uploads to further nodes take the link from the own node, which is sending the same batch to the voters.

**Not tried.** A delay that grows with the size lets a withholding node hold up a large batch for longer than the documented 4 s, also on fast links. One upload at a time needs its progress, which the socket's buffer hides,
and a node that reads slowly would then hold up the hedges. Both trade a bound under faults for speed without them.

**Test.** `known_issue_hedges_of_a_large_batch_share_a_slow_link` shows the concurrent uploads, and not the times.
