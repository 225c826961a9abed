# A message with a test BIC in its header moved money

**Found by** a model tester. Its body had live BICs, and `AppHdr/Fr` had `0` as its eighth character.

**Cause.** The sender and the receiver were descriptive.

**Fix.** A test BIC in `Fr`, `To` or `From`, or in the `Sender` or `Receiver` of Alliance Access, marks a test. A member's BIC or alias does not, and none does if the signing bank's own BIC is a test BIC, as on a devnet.

**Cost.** Such a file needs a read of the members. One that is held across the upgrade is suspended, like any file that the new parser refuses. The retry of a settled one keeps its result.

**Test.** `test_bic_of_no_member_marks_a_test_on_a_live_ledger`. Seen to fail with the fix disabled. The tester's script passes with it.
