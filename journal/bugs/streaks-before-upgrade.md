# Nodes computed different states for the upgrade to rules 4

**Found by** a test on real processes that killed nodes under load, upgraded them from 0.4.0 and killed them again. In one attempt of three, a node never started again, or stopped because its state root for the upgrade entry was not the certified one. No release had the bug.

**Cause.** Every batch updated its bank's streak, also under rules 2 and 3. Their state roots and snapshots leave the streaks out. So a node held the streaks of the batches that it had replayed since its last checkpoint, and the upgrade entry brought them under the root.
The simulator upgrades in its first block, before any batch.

**Fix.** The upgrade starts all state of rules 4 empty, whatever older rules have written to it.

**Test.** `the_state_after_an_upgrade_does_not_depend_on_a_restart_before_it`, from each older version.
