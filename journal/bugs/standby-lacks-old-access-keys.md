# A standby read no delivered message, and `doctor` passed

**Found by** a model tester. It was prepared as documented, after a rotation of the access key.

**Cause.** The documents left the old keys out, `doctor` ignored them, and one unreadable key failed every message.

**Fix.** `doctor` fails on an unusable file in `old_access_keys`. Reading a message logs such a file and uses the others. The procedures copy the old keys.

**Cost.** None.

**Test.** `missing_old_access_key_fails_doctor_and_closes_no_other_message`. Seen to fail with the fix disabled. The tester's script passes with it.
