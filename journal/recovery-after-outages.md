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
| TCP | A connection is closed after 1.5 s without an acknowledgment, and dialed every 500 ms | Up to 500 ms, by reading | None |

| Simulated, one seed | Longest wait, ms | Refused |
|---|---|---|
| 3cda72f7 | 6,307 | 7,724 |
| The limits, the credit and the timeout | 5,235 | 0 |
| Also no late placements | 4,979 | 0 |

## A voter that returns

A restarted voter asks for a handover past the next view, so each handover takes two views by design. If the leader after those is itself replaying, it does not learn that it leads, and the others wait 240 ms for it.
Now a complaint also covers a leader whose own health report, progress or timeout shows that it is behind. Only its own messages count, so a liar can skip nobody's turn but its own.
With 31 simulated voters and a site that returns, the longest wait fell from 494 to 217 ms. The timeout is needed for a voter that is attached again and still behind: 429 ms without it, with 11 voters on 100 Mbit/s.

## What failed

| Attempt | Result |
|---|---|
| After a partition, complaints that skip unreachable leaders end three working views, which costs 220 ms. Their sender retracts them. | No gain: the retractions arrive just after the timeouts. |
| The receiver shortens them when that leader connects | 4,756 instead of 4,979 ms. But voters whose connections open later time out alone, and stay out of the view for its whole term. Not kept. |
| All timers of the outbox stop during a stall | An isolated node then never refused a batch without its predecessor. |
