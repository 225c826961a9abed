# The failover's checks passed for a standby with a retired key

**Found by** a model tester of the operator's tools.

**How it showed.** After a drill and a failback, the standby kept its transport key. `doctor --standby` and `failover submit --dry-run` passed. The failover replaced the voting key, the second motion ended in `key_already_used`, and neither site could vote.

**Cause.** Both checks compared the keys only with those in force. A verified read has no list of used keys.

**Fix.** `UsedKeys` derives that list from genesis and the verified entries at the end of each epoch, where every new key must be. Both checks use it. The decision positions of a node's status were not used: they are unverified and incomplete.

**Same mistake elsewhere.** The manual told operators to copy the payment key to the standby, which the gateway's failover forbids, and `doctor --standby` demanded that copy. The standby now has its own payment key, which gets the same check.

**Cost.** The checks fetch about two receipts for each epoch, one after the other.

**Tests.** `checks_refuse_a_standby_with_a_key_that_was_in_force_earlier` failed without the fix, because `doctor` passed. `doctor_accepts_a_standby_with_its_own_payment_key_but_not_with_a_retired_one` covers the payment key, and fails if `doctor` compares it only with the one in force.
