# Open: staged batches can stop all receipts on links of 2 Mbit/s

**Found** by a model tester of the core, on real nodes: with seven voters on 2 Mbit/s and no lanes, four files of 10,000 rows left small batches without a receipt for 9 to 14 s.

**Cause.** The bulk pace starts at 8 MB/s and follows the sender's median queue. It cannot see a queue on the recipient's downlink, or on the one connection that also carries blocks.

**Partial fix.** The recipient grants credit for each fragment (`staging/credit.rs`), from a window that shrinks when fragments are 50 ms late. That adds one message to peer protocol 4.

**Cost.** A batch of 413 kB took about 10% longer on 100 Mbit/s, in single simulated runs. On 2 Mbit/s the four files take 51 to 92 s, and their origins' timers cause handovers meanwhile.

**Test.** `staged_batches_on_slow_links_leave_room_for_blocks`: the slowest small batch takes 0.8 s. With unlimited credit it took 3.3 s, and the test failed.

**Still open.** With credit, the tester's case failed in two of seven runs on real nodes, with gaps of 19 and 30 s; the other five had gaps of at most 2 s. Before, it failed in six of seven, with gaps of up to 14 s.
In the one failed run whose logs I read, several nodes had led and downloaded at once, and TCP connections timed out. The likely cause: a leader adds downloads while they stay below 500 kB/s, each keeps a fragment
of 16 KiB in transit even after the view, and the link's queue holds 30 kB. One strict window for all sources would let slow liars take the credit, so I did not build it.
`known_issue_concurrent_downloads_overflow_a_link_of_2_mbit_s` shows the concurrent downloads.

**A fault of the credit,** found by a model tester of the replica: the fragments of an origin 250 ms away counted as late, and its file took 10 s instead of 2.5. They are now judged by that source's
round trip. `the_distance_of_an_origin_does_not_count_as_a_queue` failed without that.

The test on slow links then showed an origin that gave up its own offer as `unavailable`, because it lagged behind the ledger. A node that lags now keeps its offers, so their clients move on only by their own timers.
