# Open: long waits with 1,000 paying members, and at an exclusion among 1,000 voters

**Found by** [one run each](../where-time-goes.md#question-14) on separate machines. Neither has been repeated at a smaller size, so neither has a test.

**5,000 members.** `meridel-lab bench --sites 5 --members 5000 --paying-members 1000 --duration-s 20` ran once on a quiet machine of 32 cores. p50 was 82 ms, the p99 of each second 90 to 113 ms, and no view ended.
So the number of debtors does not by itself cause the earlier p99 of 4.5 s. That run had 2 cores for each node, and its p50 fell from 700 to 130 ms within 13 s.
This fits the building of 1,000 key tables on the ordering threads, which has since become five times cheaper. Only a run on such machines can confirm it.

**1,000 voters.** 41 simulated voters on three shared cores, with an exclusion every 2 s, lost no view in two seeds. [Earlier attempts](../busy-processors.md#still-open) had up to 301 voters.
A longer timeout for an epoch's first block would delay every failover there, and nothing shows its gain, so it was not built.
