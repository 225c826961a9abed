# Staged successors hid their predecessor

**Found by** a model tester of the fixes for progress, on real processes. Staging had introduced it, so no release has it.

**Symptom.** Without lanes, a chain of one batch of 45 kB and four of 70 kB got no answer after a pause of the leader, nor did any later large batch at that node.

**Cause.** The first batch had been handed off, and was staged only after the failed view, behind its successors. Only four offers reach the leader.

**Fix.** Each review puts first the offers whose chain starts at an orderable one. That depends on no order of placement, and costs one pass over the offers.

**Not chosen.** Moving an offer to the end when it is placed again would withdraw a large batch that is merely slow to spread.

**Test.** `staged_successors_do_not_hide_a_predecessor_that_is_staged_after_them` in `chains.rs`. It failed without the fix.
