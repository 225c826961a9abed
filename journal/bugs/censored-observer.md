# Open: without lanes, a faulty leader holds up an observer's large batches for its term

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

**Test.** `known_issue_an_observers_large_batch_waits_a_term_for_a_censoring_leader` is expected to fail.
