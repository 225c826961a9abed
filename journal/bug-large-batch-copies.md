# With lanes, a large batch on a slow link was sent many times

**Found by** two model testers of the replica. With 31 voters on 10 Mbit/s, four files of 1.6 MB took about 100 s and 92 views, against 41 s of link time. With 7 voters, one such file at a node with an uplink of 1 Mbit/s had no receipt in 120 s.
I repeated the first on real nodes with kernel rate limits: 111 s, 56 view changes, and 7.6 s without a receipt.

## Fixed: the origin repeated it

**Cause.** The batch counted as late after about 10 s, whatever its lane's progress. Each repetition shared the full uplink, and then filled a carrier's.

**Fix.** A large batch in the own lane is not late while a quorum receives more of that lane, for up to the time of its copies on 0.5 Mbit/s.
The single file then had its receipt after 107 s, without a handoff; its copies need 77 s. The four files gained little: 104 and 111 s, with 29 and 69 view changes, and 1.6 and 6.6 s without a receipt.

**Cost.** A node with a slow uplink no longer gains from a faster carrier.

**Test.** `a_large_batch_is_not_repeated_while_a_slow_uplink_sends_it`. Without the fix its scenario has two handoffs, which the test forbids.

## Open: the client repeats it

A client asks further nodes after at most 4 s, so that a lying node cannot hold up its bank. Each of them sends the batch to every voter, and its unpaced handoffs and pulls then overflow the links.
In the last run, a node of another bank held the bytes of all four files after 10 s. The simulator, whose client asked one node, took 70 to 74 s, and no view ended early.

A node could wait while the debtor's own lane grows, but that lane's owner could then delay its bank by minutes. I did not make that trade.
`known_issue_each_node_that_a_client_asks_sends_a_large_batch_again` is expected to fail.
