# A bank whose own node is slow

## Problem

On 31 machines, a bank on a host with 4 cores of steal had a p99 of 498 ms against 112 ms. The timelines of [where-time-goes.md](where-time-goes.md) show why:
90% of the machines committed within 2 ms of the median, and that one was last in most blocks. Its client waited, because the node answered every ping, and a hedge
comes after at least 500 ms. A slow node also raises the delay that is derived from it.

The drills `slow-node` and `lagging-node` reproduce it.

## Options

| Option | Result |
|---|---|
| An earlier hedge | Rejected on paper. It copies every late batch, also in an overload, and a node that is always slow has no late batch. |
| Sending a few batches only to other nodes | Rejected on paper: a node that withholds them costs a healthy bank its p99. |
| A race between two nodes | It cancels the loser, whose latency stays unknown. So nothing shows when to return. |
| **Timed copies at a rival, beside timed batches at the entry node; then moving without copies** | Chosen |

A comparison takes 16 samples of each node over 0.8 s, and compares the second slowest. Both see a stall of the whole cluster alike. A cluster that is slow
everywhere gets 144 small copies from each client in 150 s, and one below 100 ms gets none.

`overloaded` promises that no node has taken the batch. So a batch with a copy reports "unknown" instead.

## Measurements

`meridel-lab drill NAME --voters 7 --rate 2000 --duration-s 8`, three runs each on a shared machine. The two programs differ only in the client. Each cell is the p99 in ms
of the slow node's bank, against the median bank's, from 3 s after the fault.

| Drill | Before | After |
|---|---|---|
| `slow-node` | 541 / 134, 489 / 128, 442 / 137 | 121 / 123, 108 / 113, 133 / 125 |
| `lagging-node` | 301 / 95, 301 / 95, 1,032 / 93 | 93 / 93, 93 / 93, 92 / 92 |

Through a gateway at 500 payments/s, whose batches form a chain, p99 was 338 and 328 ms in the first two seconds of the stalls, and then 131 to 155 (one run).

## Busy banks

One node gives another member about 3,000 batches a second, and the largest bank sends 37,000. The first budget counted only bytes, so single payments exceeded that rate and queued at the substitute.

| Change | Why |
|---|---|
| Up to 32 substitutes, each with a rate and a window of 64 to 512 open batches; the quickest first | The window bounds what a slow or lying node gets. Suspending slow nodes was dropped on paper: after a stall of the cluster, the first to answer looks slow. |
| A comparison ends once a copy has overtaken two open batches | A stopped node gives no latencies. In the unit test the move takes under 0.5 s. It waits twice the copy's latency, or the end of a stall would look the same. |
| Each move soon after a return lasts twice as long | A node can be quick for copies, and slow under the whole load. |
| Open batches count as samples, and follow a move as copies; more candidates are pinged at once | [Question 7](where-time-goes.md#question-7) showed 3 s without these. |

The first three were measured only together, and with more load threads: p99 at 150,000 batches/s went from 5,100 to 567 ms, on other machines.

## What is left

- **A chain moves to one node only,** because the others lack its predecessors. So a gateway moves at most 2,500 payments a second, and [stays above that rate](bugs/fast-chain-splits-between-nodes.md).
- A liar can pass a comparison and then withhold batches. That costs one hedge delay, and the next rival is another voter.
- A node that is slow only to send is not found, because the copy then speeds up the original.
- The Python client does not compare nodes, and hedges of large batches are unchanged.
