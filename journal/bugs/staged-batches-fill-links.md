# Staged batches stopped all receipts on links of 2 Mbit/s

**Found** by a model tester of the core, on real nodes: with seven voters on 2 Mbit/s and no lanes, four files of 10,000 rows left small batches without a receipt for 9 to 14 s.

**Cause.** The bulk pace starts at 8 MB/s and follows the sender's median queue. It cannot see a queue on the recipient's downlink, or on the one connection that also carries blocks.

**Partial fix.** The recipient grants credit for each fragment (`staging/credit.rs`), from a window that shrinks when fragments are 50 ms late. That adds one message to peer protocol 4.

**Cost.** A batch of 413 kB took about 10% longer on 100 Mbit/s, in single simulated runs. On 2 Mbit/s the four files take 51 to 92 s, and their origins' timers cause handovers meanwhile.

**Test.** `staged_batches_on_slow_links_leave_room_for_blocks`: the slowest small batch takes 0.8 s. With unlimited credit it took 3.3 s, and the test failed.

**Credit was not enough.** With credit, the tester's case failed in two of seven runs on real nodes, with gaps of 19 and 30 s; the other five had gaps of at most 2 s. Before, it failed in six of seven, with gaps of up to 14 s.
In the one failed run whose logs I read, several nodes had led and downloaded at once, and TCP connections timed out. The likely cause: a leader adds downloads while they stay below 500 kB/s, each keeps a fragment
of 16 KiB in transit even after the view, and the link's queue holds 30 kB. One strict window for all sources would let slow liars take the credit, so I did not build it.

**A fault of the credit,** found by a model tester of the replica: the fragments of an origin 250 ms away counted as late, and its file took 10 s instead of 2.5. They are now judged by that source's
round trip. `the_distance_of_an_origin_does_not_count_as_a_queue` failed without that.

The test on slow links then showed an origin that gave up its own offer as `unavailable`, because it lagged behind the ledger. A node that lags now keeps its offers, so their clients move on only by their own timers.

## Concurrent downloads

The kernel's counters showed the drops mostly on one or two downlinks in each run, up to 2,500 packets. The rate of a download cannot tell a slow source from a full link, so a node now probes the median queue
from the voters before it adds a download, which no f of them can feign. `concurrent_downloads_do_not_overflow_a_link_of_2_mbit_s` has four sources without the probe, and requires one or two.

With this fix and the next, the tester's case passed 8 of 8 runs on real nodes, with gaps of 0.6 to 3.0 s. Just before, it failed 2 of 6, with 6 and 14 s. One passing run still dropped 1,300 packets on one downlink,
and the runs had 3 to 14 view changes. **Cost:** up to 200 probes a second while another download waits. On a full link, a slow origin holds up the others again, down to 50 kB/s.

## Refusals of small batches

The test on slow links allowed 10% refusals. They were no overload: a trace showed each new leader proposing at once what voters were still downloading, because the wait for them followed the time since
the view began. Those voters then lagged, and answered `unavailable`. The wait now follows the times of the claims, and is as long as the quorum took. That alone made the sixth batch miss the test's 30 s,
so voters also download the rarest batch first. The test now requires every receipt; before, it got 227 of 240. **Cost:** a connected voter that downloads nothing doubles a batch's time, instead of adding half.

## The rarest batch first left the oldest for last

The same test failed again after unrelated changes had shifted its timing, and most other seeds failed too. A trace showed a voter that spent 7.5 s on a rare batch while it lacked two that
most voters held. The leader proposed those, so the voter lagged and answered `unavailable`.

| Order of downloads | Failures among seeds 1 to 24: 13 voters on 10 Mbit/s | 7 voters on 2 Mbit/s |
|---|---|---|
| The rarest first | 19 | 9 |
| First a batch that half the voters hold (chosen) | 1 | 9 |

Preferring only a batch that a quorum holds still failed the test's own seed, because a download that has begun is not replaced.
From half on, each remaining voter has a holder of its own, so rarity gains nothing. **Open:** the leader's wait is a time, and does not follow a voter that is still downloading other listed batches.
That is the likely cause of the remaining failures, which were not traced. `known_issue_a_voter_that_still_downloads_staged_batches_refuses_its_clients` runs their seeds.

## A request for a committed batch at a view change

A leader's inventory lists only what it spreads, and a follower's all that it holds. A voter that had not yet left the view took its former leader's new inventory for the first kind, and downloaded a batch that had
committed 30 s before. A voter that has timed out now starts no download. `no_node_requests_a_committed_batch_in_a_later_view` failed without that.

## Four files on 2 Mbit/s: open

The links could carry four files to seven voters in about 30 s. In a trace, a holder served up to six voters at once, so that none had a copy for 30 s while other uplinks were idle. The origins' timers ended a view every 12 s.

| The last receipt of five seeds, in s. Each row adds to the one above. | |
|---|---|
| Unchanged | 115, 93, 94, 124, 89 |
| A holder with a full uplink refuses a further request | 89, 95, 98, 94, 99 |
| The leader downloads from any holder (kept, without the row above: 110, 105, 115, 89, 111) | 91, 120, 104, 91, 102 |
| Voters keep downloading what an earlier leader has listed | 99, 98, 84, 99, 86 |
| A holder aborts its younger uploads | 82, 95, 90, 81, 83 |
| No timer ends a view, the leader adds no download, and no voter waits for its level | 71, 82, 80, 81, 72 |

So view changes are the smaller part, and even the last row, which liars could exploit, misses the test's 60 s. The others gain a sixth for three new mechanisms, and were not kept.
A voter passes on only a whole batch, so the first copies leave most links idle. Forwarding in pieces, as [with lanes](../large-batch-trees.md), would end that.

A voter with a fifth of the others' link rate needs 41 s for six files, and the first commits after 20 s. Until it has a block, it can give no receipt for a later one. The leader would have to wait for it, and one liar could then slow every large batch to that rate.
