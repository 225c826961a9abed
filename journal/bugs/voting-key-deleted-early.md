# A voting key that was deleted after its motion's receipt could stop the ledger

**Found** by a model tester of the core, in 3 of 3 runs on real processes. With one of four voters down, a bank rotated its voting key. The three running nodes were killed within a round trip of the receipt, and the bank deleted the old key, as the manual said. All restarted in the old epoch, whose quorum needed that key.

**Cause.** A commit is not synced, because the old epoch's quorum can derive it again, as with [transport keys](transport-rotation-and-crash.md). The manual's procedure destroyed a key of that quorum too early.

**Fix.** The procedure now runs `meridel status` between the receipt and the deletion. That read passes through a block of the new epoch, since the descendants of a closing block are empty, and each commit vote on it follows a sync of the log that holds the closing commit.

**Not chosen.** A sync before the receipt would cover one node only, which may be the next to fail.

**Test.** `a_read_after_the_receipt_of_a_motion_makes_its_epoch_durable_at_a_quorum`. Without its read, node 0 restarts in the old epoch. The tester's case, with that command added, resumed after each of four rotations.
