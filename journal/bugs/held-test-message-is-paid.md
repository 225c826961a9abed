# A held test message settled after `accept_test_messages` was removed

**Found by** a model tester of the gateway.

**Cause.** The parser's settings applied only at acceptance. The same held for a declared envelope or an ignored column.

**Fix.** The journal stores those three settings. If a start lacks one, the pending payments are [read again](misread-pending-payment.md), as after an upgrade, and one that the parser now refuses is suspended.
Reading them again at every change was rejected: a payment keeps the time zone that accepted it, and would be suspended by a new one.

**Test.** `held_test_message_is_suspended_once_test_messages_are_no_longer_accepted` failed before the fix.
