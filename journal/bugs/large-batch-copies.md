# With lanes, a large batch on a slow link was sent many times

**Found by** two model testers of the replica. With 31 voters on 10 Mbit/s, four files of 1.6 MB took about 100 s and 92 views, against 41 s of link time. With 7 voters, one such file at a node with an uplink of 1 Mbit/s had no receipt in 120 s.
I repeated the first on real nodes with kernel rate limits: 111 s, 56 view changes, and 7.6 s without a receipt.

## Fixed: the origin repeated it

**Cause.** The batch counted as late after about 10 s, whatever its lane's progress. Each repetition shared the full uplink, and then filled a carrier's.

**Fix.** A large batch in the own lane is not late while a quorum receives more of that lane, for up to the time of its copies on 0.5 Mbit/s.
The single file then had its receipt after 107 s, without a handoff; its copies need 77 s. The four files gained little: 104 and 111 s, with 29 and 69 view changes, and 1.6 and 6.6 s without a receipt.

**Cost.** A node with a slow uplink no longer gains from a faster carrier.

**Test.** `a_large_batch_is_not_repeated_while_a_slow_uplink_sends_it`. Without the fix its scenario has two handoffs, which the test forbids.

## Fixed: the nodes that the client asked handed it off

**Cause.** A client asks further nodes after at most 4 s, so that a lying node cannot hold up its bank. A node whose own lane was full handed its copy off. Handoffs are unpaced, so they overflowed the links, were late, and were repeated.

**Fix.** A batch over 64 KiB whose first bytes a lane already has is first placed only in the own lane, which is paced. A liar can feign those bytes, but the own lane is then still used.

| Four files, 31 voters, 10 Mbit/s, one run each | Last receipt | Views | Handoffs | Slowest small batch |
|---|---|---|---|---|
| Real nodes, before | 130 s | 16 | 632 | 7.2 s |
| Real nodes, after | 77 s | 2 | 0 | 1.2 s |
| Simulated, before | 87 s | 2 | 256 | 0.8 s |
| Simulated, after | 54 s | 1 | 0 | 0.2 s |
| Simulated, with a client that asks one node | 52 s | 1 | 0 | 0.2 s |

**Cost.** A node with a full lane queues or refuses such a copy, although a carrier may be free.

**Test.** `a_node_with_a_full_lane_hands_off_a_large_batch_only_if_no_lane_carries_it` fails without the fix.

## Fixed: each of those nodes still sent it

The copies yielded to small batches, but went on after the first had committed, and later large batches waited behind them. A node could not simply wait while another lane carried the batch, since a lying or slower owner could then delay a bank by minutes.

**Fix.** Lanes [name such a batch by its hash](../large-batch-trees.md), and each voter downloads it once, from any of its owners. No node waits for another.

**Test.** `the_nodes_that_a_client_asks_do_not_send_a_large_batch_again`, which was the known issue's test.
