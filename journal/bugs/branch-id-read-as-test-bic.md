# A branch id marked a live message as a test

**Found by** a model tester, in the fix of [test-bic-in-header](test-bic-in-header.md). `BrnchId/Id` `BRANCH10` in `AppHdr/Fr` refused every message of its sender. A comment before a real test BIC hid it. The identical retry of a payment that the rule had suspended got DU01 for "other content".

**Cause.** Any `Id` below an address counted as a BIC, and only its first text node was read. A refused file is compared without its content, so its own suspended copy was a conflict.

**Fix.** An `Id` counts only as the child of an InterAct address whose `Type` is `BIC` or `DN`, and the whole text is read. A refused file with a suspended copy gets the parser's cause (422), and the advice to withdraw that copy.

**Cost.** A test BIC or a distinguished name in a proprietary id marks no test.

**Tests.** `test_bic_of_no_member_marks_a_test_on_a_live_ledger` and `held_test_message_is_suspended_once_test_messages_are_no_longer_accepted`. Seen to fail without the fix.
