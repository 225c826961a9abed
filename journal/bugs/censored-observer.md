# Without lanes, a faulty leader held up an observer's large batches for its term

**Found** by the campaign, in seeds 224250 and 486279.

**Cause.** Voters watch only small batches, and only a voter's request ends a view. A member without a vote times its large batch, but can only start the leader's term.
A model tester saw the same wait at a member that only lacked a link to a correct leader. A client that asks further nodes is not affected.

**Tried and reverted.** In e5d69fa the member sent a late batch to one voter, which submitted and timed it like a client's. The test and both seeds passed.
But a model tester of that fix showed that it slowed members without any fault. On a slow uplink the batch was late while the leader was still downloading it, and the copies, which needed no credit, starved that download.

| Real nodes, six files in turn | Before | e5d69fa | With no copy during the leader's download |
|---|---|---|---|
| 400 kB on 0.5 Mbit/s, one term | 11 s each | 16 s, 48 to 65 s, then no receipt in 100 s | 11 to 12 s each |
| 800 kB on 1 Mbit/s, terms of 30 s | 9 s, and 15 to 18 s at a view change | Once over 71 s | About 21 s each after the first view change |

I did not find the cause of the last figure. The bug needs a fault and the regression did not, so the fix went. Another attempt should send the copy on credit.

**Rejected.** A handover budget that all such members share: a hostile one could spend it, and would end views of correct leaders.

**Fix.** The member sends one voter only the hash. That voter downloads the batch on credit, checks it, and puts it into its own outbox, within the limits for another bank's clients. Another voter is asked after each further allowance.
On a slow uplink that copy [waits for the leader's](slow-origin-never-commits.md#one-upload-at-a-time), which the first attempt lacked. The member's own upload does not depend on it.

These downloads have their own queue and window. In the queue of the listed batches, hostile members could have slowed every voter's downloads, and a leader that lists a false hash could have held up the delegated ones.

**Cost.** One message of peer protocol 6. Such a batch waits 2 to 10 s before it is delegated, and as long again for each faulty voter that is asked, or if the leader censors that voter too. Hostile members can keep one download running at each voter, whose bytes count as waste.

**Tests.** `a_voter_orders_the_large_batch_of_an_observer_that_the_leader_ignores` was the expected failure, with the same limit of 5 s. Three more scenarios have a missing connection, a voter that ignores the request, and endless responses.
