# A backlog in the sockets was never refused

**Found by** a model, while tracing the known issue of slow refusals.

**Symptom.** Four nodes with one core each, and 70,000 batches of ten a second from one bank over eight streams (`--overload-rate 70000 --clients-per-bank 8`). After the first second the node refused nothing, and receipts took up to 7 s.

**Cause.** Only the outbox refused by age. If the node takes requests more slowly than the ledger orders them, the outbox stays empty. A stream stopped reading while the node's channel was full, so the backlog stayed in the sockets and the clients, where it has no age.

**Fix.** A stream of the node's own bank reads on, and keeps the batches in its table of calls, within its limits of requests and memory. A cancellation removes one there. While the oldest has waited for 0.5 s, new batches without a predecessor get `overloaded` at once.
The node never sees those, so they cannot settle from that request. As at the stream's other limits, the answer says nothing about an earlier request with the same batch. Ages start when a frame is read, so a node that has paused refuses none of its old calls.

| One run each; ms | Before | After |
|---|---|---|
| That case: receipts, p50 / p99 | 1,552 / 6,996 | 922 / 2,476 |
| Refusals after the first second | none | 212,000; all refusals 8 / 264 |
| The other batches' p99 | 2,435 | 858 |
| **Receipts a second** | 44,000 | **27,000 to 38,000** |
| 80,000 a second from all banks, with failover: refusals, p50 / p99 | 510 / 2,916 | 50 / 2,490 |
| Its receipts, p99; a second | 6,492; 44,000 | 3,166; 42,000 |

**Cost.** A refused batch is read and decoded, which takes about 7 us of the node's only core in that case. Before, it cost nothing until its turn.

**Not fixed.** With failover the slowest refusals still take 2.5 s. The node's queue before the outbox was only 60 to 100 ms in that case. The outbox refuses an admitted batch after 0.75 s, and by its code the client then waits for a permit and asks further nodes, each of which can take as long.
The simulator's node has one thread, whose turns take over a second in `known_issue_refusals_are_slow_on_saturated_processors`, and no stream. That test still fails.

**Test.** `a_stream_refuses_new_batches_while_the_node_does_not_take_its_earlier_ones` times out without the fix.
