# Absent digests decoded to 17 times their size

**Found by** a model tester. Forty streams of batches with 4.1 million absent `transaction_ids.digests` added 1.1 GiB to a node; as many bytes of transfers added 220 MiB.

**Cause.** An absent digest has 1 byte encoded and 17 in memory, and the count was checked only after decoding.

**Fix.** The decoder stops at 10,000 digests, in both forms. That alone would leave the ratio to a message with many batches of 10,000 each, so a binary batch must also have one digest for each transfer.

**The other lists.** I compared the shortest encoding of each list's element with its size in memory, by reading. A member's `aliases` (4 and 24 bytes, or 3 in JSON) are now limited likewise.
Transfers take 4 times their shortest encoding. Batches without transfers, motions and the groups of a timeout certificate take about 6 times, and only peers send lists of these.

**Cost.** A stream that sends such a batch is closed, as for any malformed frame.

**Test.** `lists_of_short_elements_are_limited_while_they_are_decoded`.
