# Recovery after outages

**Problem.** On 31 machines at 50,000 single payments a second, a batch waited 9.7 s after a partition of 4.3 s, and 92,000 were refused while newer ones settled. A site that returned cost a failed view.

**The limit** is the outage and one view change. Below its highest rate a ledger drains faster than batches arrive, so in the order of arrival no batch waits longer than the first.

**Method.** Simulated: `tail partition --mbit 2000 --long-references --transfers 32 --processor-cost 300 --warmup 2`, which is 31 voters on five sites at 11 MB/s, a third of what they carry. Real: `benchmarks/outage --rate 50000`, on 18 shared cores.

## Where the oldest batches waited

| Place | Cause | Seen as | Fix |
|---|---|---|---|
| The outbox | 250 ms after the heal its oldest batch was over the limit. From then on all time counted, so the node refused its whole backlog. Callers repeated it up to 800 ms later, behind new batches. | 7,724 of 8,000 refused | The limits grow by the outage's length |
| The outbox's bytes | 16 MiB are 39,000 single payments, or 1.1 s of the largest bank among four | By calculation | Up to 64 MiB on a fast ledger |
| Handoffs | They became late during the outage and were placed again, and their carriers were avoided | 1,618 late placements; the first 500 ms after the heal ordered mostly copies | Nothing is late while the view has stalled |
| The credit | It falls to its minimum while a block has no certificate, and gains a tenth in each step | By calculation, about 1 s to return | It returns to half |
| The view change | Timeouts are repeated every 200 ms, also after a connection opens | The first block after 206 ms | A new connection gets the timeout: 31 ms |
| The client | It replaces a connection after 4 s without an answer. Its batches had been refused by the next node, so they waited for the failover window, which doubles in each latency, while new ones went to the own node. | 3,867 calls over 4.8 s, whose last attempt began up to 7.3 s after the first | They return to the first node, the oldest first |
| A node that has paused | It restarted its lane for the wait of its own pause. Its idle connections were closed up to 0.8 s after it had resumed, since its heartbeats count its own ticks. | One run of 5,984 ms, in which that node fell behind and replayed | It restarts those timers, and sends heartbeats at once. Not measured alone. |
| TCP | A connection is closed after 1.5 s without an acknowledgment, and dialed every 500 ms | Up to 500 ms, by reading | None |

| Simulated, one seed | Longest wait, ms | Refused |
|---|---|---|
| 3cda72f7 | 6,307 | 7,724 |
| The limits, the credit and the timeout | 5,235 | 0 |
| Also no late placements | 4,979 | 0 |

| Real: longest wait in ms; refused | 0.5.0 | Now |
|---|---|---|
| Two of four voters paused for 4 s at 75,000 a second, three alternating runs on 32 cores | 7,705, 10,060, 8,348; 105,000-112,000 | 4,694, **6,230**, 4,669; 10-2,478 |
| 31 machines at 75,000 a second, a partition of 4.1 s, one run each, at f0bfa23b | 8,724; 121,678 | **6,455**, with a p99 of 5,308 in the worst second; none |

Three later [alternating runs on 31 machines](where-time-goes.md#question-17) gave 6,509, **13,771** and 8,610, against 13,238, 9,773 and 10,232.

The run with 6,230 waited 65 core-seconds for its host, against 1 to 22 in the others.

`half_of_the_credit_returns_after_an_outage_but_not_after_a_shorter_stall` failed without the credit's return.

## A voter that returns

A restarted voter asks for a handover past the next view, so each handover takes two views by design. If the leader after those is itself replaying, it does not learn that it leads, and the others wait 240 ms for it.
Now a complaint also covers a leader whose own health report, progress or timeout shows that it is behind. Only its own messages count, so a liar can skip nobody's turn but its own.
With 31 simulated voters and a site that returns, the longest wait fell from 494 to 217 ms. The timeout is needed for a voter that is attached again and still behind: 429 ms without it, with 11 voters on 100 Mbit/s.

Such a voter [gets no handoffs](bugs/handoffs-to-a-voter-that-catches-up.md) either. On 31 machines a site that returned cost no failed view, in one run. Neither did it with 0.5.0 in that run, because the leader after the handover was elsewhere.

## A voter on a starved host

On 31 machines, hosts with 3.3 to 4.8 of 8 cores stolen replayed for the whole run, although 1.2 to 1.6 cores were idle and the executor ran a fifth to a third of the time.
To imitate that, each thread of one of four voters was pinned to a core on which a real-time process spins for about half of the time, in bursts of 10 to 50 ms on average. The figures are single runs on a busy machine.

| Limit | Seen as | Change | Result |
|---|---|---|---|
| Four replay jobs are 6 ms of work, so the executor and the ordering thread stopped whenever either did | 92,000-178,000 entries a second, with 32 MiB waiting | 32 jobs. A job leaves out the layers that the table has gained since it was queued. | 143,000-188,000. After a pause of 2 s at 100,000 a second the voter was within 5,000 entries after 7 s instead of 10. |
| The servers' pace had a target of 6 or 12 ms, where the lanes' has tripled, and a dip below 16 MB/s ended their least share | 200-480 kB/s at a server with a queue of 8 to 29 ms; the voter never caught up at 140,000 a second | A ledger counts as heavy while the lanes' targets are raised, and up to 11 servers raise theirs too | With the other changes, 280,000 entries a second, and it voted after 3 s. The machine was less busy in that run. |
| It [throttled the busiest owners](bugs/lagging-voter-throttles-owners.md) | Connections closed every 6 s | Late blocks pay for their owners' debts | No throttle in the simulated case |

With all three, a voter that had paused for 4 s at 130,000 single payments a second voted again after 1,441, 1,657 and 1,444 ms, against 1,867, 2,084 and 2,317 with 0.5.0. That host was not starved.
The drill then kills and restarts another voter, and its longest wait was **1,740, 454 and 2,226 ms against 518, 1,029 and 1,027**, with one more view change in the two long runs. Two more pairs at 80,000 a second on a busy machine gave **5,480 and 353 against 1,020 and 692**.
In the run with 5,480, a handover came just after the kill, when the quorum needed the voter that had returned, and the next view hardly committed for 2 s. 
Six alternating runs on a quiet machine show that it is no regression (`drill paused-voter --voters 4 --sites 4 --transfers-per-batch 1 --read-rate 0 --skew 0 --duration-s 4 --warmup-s 3`; the longest wait in ms):

| Payments a second | 0.5.0 | 23604905 |
|---|---|---|
| 80,000 | 1,310, 383, 380, 379, 438, 763 | 459, 423, 486, 433, 465, 361 |
| 130,000 | 8,397, 4,653, 699, 639, 7,135, 694 | **1,968**, 416, 509, 662, **1,733**, 406 |

The returning voter asks for a handover. If that comes while the other voter is down, the next view has no voter to spare. The new build catches up sooner, so its handover falls into that second more often.

## What failed

| Attempt | Result |
|---|---|
| After a partition, complaints that skip unreachable leaders end three working views, which costs 220 ms. Their sender retracts them. | No gain: the retractions arrive just after the timeouts. |
| The receiver shortens them when that leader connects | 4,756 instead of 4,979 ms. But voters whose connections open later time out alone, and stay out of the view for its whole term. Not kept. |
| All timers of the outbox stop during a stall | An isolated node then never refused a batch without its predecessor. |
| A restart gives 5 s of allowance, and a lost quorum ends a debtor's overload | After a restart of all four voters the longest wait was 8.1-9.3 s, against 7.5-8.4 with 0.5.0. Together they also failed the campaign's check of refusals under overload in 10 of 1,141 schedules. Not kept. |
| Seed 55000023 of `campaign --voters 50 --no-wide-area` has missed the rate under overload since these changes. The credit returns only if the links have had no queue. | It fails with that, and also if the credit never returns. So that is not the cause, which is not traced. Not kept. |
| Moving a bank sooner from a node whose latency rises by 230 ms in each second: the rival's latency as the threshold of the next comparison, also for the age of open batches, or samples 10 ms apart | In the selector's model the median move came after 1,170, 1,170 and 1,150 ms, against 1,180. The last failed two tests. None was kept. |

## What stands in the way

1. **On 31 machines the longest wait is 2.4 s beyond the partition, and up to 9.7 s for a bank on a starved host.** The first receipt comes 0.65 s after the heal: connections open within 500 ms, and three leaders miss the short limit that follows a failed view meanwhile. Under 1% of the oldest batches take 1.1 s longer than the rest, which is not traced.
2. **A restart of all nodes** leaves the backlog in the clients. They have tried every node, so it arrives at random ones, in random order, and is refused: 3.5 to 5.3 s beyond the 4 s, with the start's own time.
3. **A bank that was overloaded in the 3 s before an outage** gets no allowance.
4. **Lanes share the ledger equally while every bank has a backlog,** so the largest falls further behind until the small ones have drained. By calculation that is 0.9 s at half of the highest rate.
5. A voter whose processor cannot carry the load still stops voting, and only idle time shortens a lag ([open](bugs/starved-hosts.md)).
