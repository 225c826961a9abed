# `motion submit` exited 0 for a freeze that had been lifted

**Found by** a model tester. An operator who submits the files of an earlier incident would believe that the bank is frozen.

**Cause.** The retry of a motion gets its first receipt, and the command reported only that.

**Fix.** After the receipt of a `freeze`, `unfreeze`, `suspend` or `reinstate`, a fresh read must show that state. Otherwise the command exits 1, or 5 if the read fails.

**Test.** `the_retry_of_a_motion_fails_once_a_later_one_has_reversed_it` failed before the fix.
