# In a halt, `failover submit` spent an approved motion

**Found by** a model tester of the operator's tools.

**How it showed.** While the bank's exclusion stood refused, the dry run said "can pass", and the real run ended in `already_refused`. After the withdrawal, the dry run passed again, and the real run got the old rejection's receipt.

**Cause.** The check tested the member's status but not the halt, and took each motion that was not in force for one that could still execute.

**Fix.** It refuses for a bank with a refused exclusion, and names the two ways on. It also reads the entries at the decision positions that more than f voters report, and refuses a motion that one of them has rejected. Those cover the newest 100 motions; an older rejection still shows only at the submission, which then changes nothing.

**Cost.** Up to about 100 more receipts for each check.

**Test.** `failover_checks_refuse_a_motion_that_the_ledger_rejects_or_has_rejected` failed without the fix, with `already_refused`.
