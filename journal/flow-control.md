# Flow control

This records the design of release 0.2.0. [Lanes](../docs/protocol.md#lanes) have replaced its mempool, rate estimate and staged batches.

Problem: with 100 Mbit/s for each node, peak load stopped the ledger. Peak is 0.9 MB/s of batches, and the leader sent 30 copies, 345 Mbit/s
with its votes. Blocks queued in the sockets ahead of everything else, the view timed out, every node sent its backlog to every voter, and the
next leader started behind that queue. One member could cause the same on any link.

Figures are simulated, at 31 voters on five sites and peak load, unless stated. Latency is p50 / p99 in ms. The figures of real machines are in
[earlier-figures.md](earlier-figures.md#limited-links).

| Link | 5b3c9e1 | With flow control (a440ea9) |
|---|---|---|
| No limit | 71 / 78; the leader sends 345 Mbit/s | 72 / 78 |
| 100 Mbit/s | 330 of 2,000 batches/s; 30 view changes in 20 s | all batches, 87 / 99; the leader sends 68 Mbit/s |
| 100 Mbit/s, 5,000 batches/s offered | | about 3,100 a second |
| 10 Mbit/s | | about 220 a second, and no view change |

By calculation, relays account for nearly all of the fall from 345 to 68 Mbit/s. The budgets only matter above peak, in a view change and under attack. I did not measure
the other parts one by one: the first version without them is the table under [What failed](#what-failed).

## Where the queue is kept

| Option | Result |
|---|---|
| Relays for every block, and nothing else | It moves the limit and keeps the collapse beyond it. Not built alone. |
| A configured rate | A wrong value stops the ledger, and a default is wrong for someone. Not built. |
| The kernel's view (`TCP_INFO`, a low `TCP_NOTSENT_LOWAT`) | It is for one connection, while 60 share the link. It sees nothing behind a proxy, and the simulator could not run it. Not built. |
| A window for each peer | Thirty windows that each fill a round trip are thirty times too much for one link. Not built. |
| **One budget for the node, freed by acknowledgments** | Chosen. What does not fit waits in the replica, where a vote passes it and a view change cancels it. |

A hostile peer gains nothing by acknowledging early, because it cannot guess the token. By acknowledging late it drops out of the budget. The rate
falls only when more than f voters see a queue.

The budget sees only the leader's link. A second window follows the time to a certificate, which covers the relays' links and the voters' processors.
A third keeps each bank's backlog at its own node, the only place where a batch can still be refused.

## Who sends the copies

| Option | Copies of the busiest node | Cost |
|---|---|---|
| The leader | 30 | 345 Mbit/s |
| **One relay for each site** | 5 or 6 | one hop inside a site |
| Each batch from its origin | 30 of the busiest bank's quarter | 4 ms at peak ([routing.md](routing.md#payload-from-its-origin)), and a faulty origin can withhold it |
| Erasure codes | about 1.5 | a second wide-area hop, and 900 packets for each block. Not built. |

The hop is not free on real machines. Without a link limit, relays gave 86 / 116 against 78 / 100 for the release (one run each). So a leader sends
directly once its link has sustained enough to send all copies in 5 ms. The tunnels of those 2-core machines stay below that rate, so there
the cost remains.

## Telling a backlog from censorship

The release added 250 ms to the timeout for each megabyte in flight, and excused any wait under full blocks. A leader chose both. Now the timeout
follows only what a voter measures itself, and a voter asks two questions: does anything of this debtor commit, and could I do much better
with my own link? A large batch travels ahead of its block, so that no block needs extra time.

## What failed

The first version with all budgets changed views three times a second under overload. The causes, in the order found:

| Cause | Fix |
|---|---|
| Only the f + 1 voters that ended a view backed off, so another f + 1 ended the next | Voters that were about to complain back off too |
| The leader repeated blocks that were merely queued: 3,000 copies in one run | It offers the header, and sends on request |
| The rate was estimated at twice its value, from bunched acknowledgments and near peers | A sample counts only bytes sent and delivered within it, less a shaper's burst |
| One large block and then slivers left the leader's hop and the relays' idle in turn | The window is divided evenly |
| A dead leader's backlog made its successor late, without end | Late work whose debtor is served counts a fifth as much |
| Followers never sent enough to learn that their links had 10 Mbit/s | They measure with padding |
| A busy host's delay was read as congestion | Three in four voters must see it |
| Peers were throttled before their messages were refunded | The decision waits for the end of the turn |
| Stalled peers left the budget, which made room for more catch-up | Their bytes count against catch-up for 1 s |

I tuned all this on limited links, and assumed that a fast one would simply leave the budgets idle. On one machine at 12,000 to 20,000 batches/s,
where processors are the limit, views changed once a second and throughput fell to half of the release's:

- A follower with an idle link found every queue unjustified. It cannot measure the leader's processor, so it now expects 5 MB/s at most.
- The block window shrank when certificates were slow, although busy processors need large blocks. Its target doubles at such rates.
- A block took half of the window, and the next one waited for its certificate. Blocks now overlap whenever one cannot take the waiting work.

With the three together, 20,000 offered batches/s on a loaded machine gave 15,300 and no view change, against 8,300 and 11 before, and 18,200
to 19,900 for the release (one run each). A profile put about a sixth of a node's time in the UETR check, which the release does not have.

## What remains

- 50 Mbit/s carries 1,400 to 1,500 batches/s, less than peak.
- Large batches go from the leader to each voter, without relays. Three of 10,000 transfers take 16 to 41 s on 10 Mbit/s.
- A hostile debtor can submit one batch through many correct nodes, which all forward it.
- [member-budgets.md](member-budgets.md) lists the floods that are not charged.
