# Staged batches stopped all receipts on slow links

**Found** by a model tester of the core, on real nodes: with seven voters on 2 Mbit/s and no lanes, four files of 10,000 rows left small batches without a receipt for 9 to 14 s.

**Cause.** The bulk pace starts at 8 MB/s and follows the sender's median queue. It cannot see a queue on the recipient's downlink, or on the one connection that also carries blocks.

**Fix.** The recipient grants credit for each fragment (`staging/credit.rs`), from a window that shrinks when fragments are 50 ms late. That adds one message to peer protocol 4.

**Cost.** A batch of 413 kB took about 10% longer on 100 Mbit/s, in single simulated runs. On 2 Mbit/s the four files take 51 to 92 s, and their origins' timers cause handovers meanwhile.

**Test.** `staged_batches_on_slow_links_leave_room_for_blocks`: the slowest small batch takes 0.8 s. With unlimited credit it took 3.3 s, and the test failed.
