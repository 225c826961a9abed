# Limited links in the lab, and clients under overload

All timings are from a shared 32-core machine with a load average of 20 to 40, and from the dev profile. They compare
options, and are not results.

## The problem

With 100 Mbit/s for each node, peak load stopped the ledger, and no drill could show it: the lab's link proxy delays and
drops decoded messages, but a node could still write to its sockets at the speed of loopback.

| Option | For | Against |
|---|---|---|
| Network namespaces with the kernel's token bucket | Real TCP, real drops | Needs root, or user namespaces that containers often deny. Limits only the uplink. |
| A rate limit in the link proxy | Exists already | It sits above the sockets, so the node's own send queues never fill, and those were part of the fault |
| A TUN device in user space | Real TCP | The same privileges, and every packet passes through the lab |
| **A TCP relay for each pair of nodes** | No privileges. The node runs unchanged, and feels back pressure in its sockets. | It terminates TCP: no loss, no congestion control, and the kernel's round trip is the relay's |

Only the relay was built. The last point binds the node: flow control that read `TCP_INFO` would not see these links, nor a
real proxy.

## What it took to make the relay accurate

The yardstick was the same run with the link proxy's delay and no limit: 31 voters, five sites, peak load, 1 Gbit/s, which the
load does not fill. p50 / p99 in ms, one run each.

| Relay | With it | Without it |
|---|---|---|
| One runtime with 4 threads | 120 / 277 to 151 / 436 | 77 / 101 |
| One thread for each node | 93 / 614 | 97 / 182 |
| Also a turn reserved under a plain lock | 94 / 167 | 98 / 144 |

The first version queued the connections of a link on Tokio's fair mutex. That is round robin for free, but the 30 copies of a
block then woke one after another, each on another thread. Now a connection books its transmission time at once and sleeps only
if that lies beyond the queue, which gives the same rotation. A wrong guess on the way was that the relay's small receive
buffers made TCP retransmit or stall: `ss` showed 2 of 7,439 sockets ever limited by the window.

Without sites, blocks are several times as frequent, and the relay's 3 to 6 cores matter on a busy machine. At 400 Mbit/s the
kernel's token bucket, with the release build, gave 20 / 44 and the relay 90 / 176, and the relay at 10 Gbit/s was no better. With 7 voters it made no
difference (13 / 49 at 80 Mbit/s, 16 / 60 without). On slow links both stall the old node in the same way, with a view change
about every second and almost no commit.

## Failover multiplied an overload

The client sent a batch that its node refused as `overloaded` to f more nodes at once, then to one more every 500 ms, and reported
nothing until its timeout. A batch that was merely slow went to f more nodes from a quarter of the timeout on. So a saturated
cluster got eight copies of its excess, and the caller saw timeouts.

| Option | Problem |
|---|---|
| Believe the own node's refusal | A lying node stops its bank |
| Believe it while that node also delivers receipts | A liar serves one batch in twenty |
| A retry budget, such as a tenth of the calls | A bank with a lying node keeps a tenth of its rate |
| **A window that follows the other nodes' answers** | Chosen |

The own node's answers are the same in both cases, and the others' are not. So 4 batches at a time may go on, each quick answer
adds one, and a slow answer or f + 1 refusals halve the window. The details:

- Congestion also closes the window for 500 ms. Refusals are quick, so 4 permits could otherwise carry every batch through 8 nodes.
- After congestion, a full window refuses at once until the next good answer. At first it kept the other batches waiting for each new
  round of permits, and at 10 Mbit/s a refusal took 270 ms at the median and 2 s at p99.
- A slow answer counts as congestion only if the first node has answered something meanwhile. Otherwise a cluster whose usual latency
  is above 500 ms would keep a bank with a silent node at 4 batches.
- After a slow answer the next permit starts at the following node, because a hostile node can be slow on purpose.

A dead or frozen node needs no permit: moving a batch adds no copy. With 200 batches and 4 mock nodes, a stalled cluster got 204
copies before and gets at most 12. A saturated one gets at most 4, and every batch is refused at once.

What remains: a bank whose node lies by serving a trickle, while the cluster is also slower than 500 ms, gets only the smallest
window. It still pays, at a few batches a second.

## The drills on the first flow control

Release build at fa73460, 31 voters, one run each, with a load average of 30 to 66. The generator itself started operations up to 209 ms late,
so the nodes were short of processor time as well as bandwidth.

| Drill | Result |
|---|---|
| `limited-links` | Failed. All 189,997 batches settled, with commits in every second, but 6 views ended early, and 36,411 batches were refused at least once. p50 255 ms, p99 36 s. |
| `saturated-links` | Passed: 133 batches/s, and drained 1.4 s after the load. Refusals took 2 ms at the median and 1.7 s at p99, because a node also sheds batches that have waited. |
| `slow-site` | Passed its conditions. The other banks' p99 was 14 times the usual, with 6 view changes. |

`saturated-links` found one fault: a node shed, as excess, batches that it had forwarded in an earlier view, so 28 of 33,000 refused batches
settled after all.

The tests run `saturated-links` and `slow-site` on 7 voters. Two other small versions were [at first left out](bugs/saturated-links-test.md), because the node then failed them now and then:

- `limited-links --voters 7 --link-mbit-s 10 --rate 400` on two cores changed the view in its first second in 2 of 4 runs, as the load stepped up from nothing.
- `saturated-links --voters 7 --link-mbit-s 4 --rate 1000` had a second without a commit in 2 of 34 runs. At 10 Mbit/s the longest pause in 14 runs was 524 ms.
