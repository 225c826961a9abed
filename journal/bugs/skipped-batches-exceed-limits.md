# Skipped batches did not count against the limits on held blocks

**Found** by a model tester of consensus: after 64 refused batches of 10,000 transfers, another voter held 300 MiB, against about 100 MiB after settled ones.

**Cause.** A block's size was that of its payload, but a node also keeps the batches that the block has skipped. That broke the 16 MiB of blocks kept for pulls, and the 64 MiB of a branch.
The branch's limit had a second hole: an empty block always fits, and a cut without inline work passed for an empty block whatever its ranges.

**Fix.** Both limits count skipped batches, and a cut is empty only without ranges. It costs nothing while no batch is skipped.

**Tests.** `skipped_batches_count_against_the_16_mib_of_kept_blocks` and `skipped_batches_count_against_the_bytes_of_a_branch` (50 blocks accepted instead of 41) fail without the fix.
