# A registered bank could not be admitted after a change of its record

**Found by** model testers of the core and of the operator's tools.

**How it showed.** After `register` and `replace-key` or `change-addresses`, `admit member.json` ended in `already_a_member`. A new voting key for the bank ended in `not_a_voter`. In a halt, an admission is the way back.

**Cause.** The admission required the whole record to equal the file, and a new voting key required a voter.

**Fix.** Under rules version 3, `admit` accepts a file of an observer whose keys have all been registered and whose aliases are equal. The record in force stays, so the old file cannot bring back a replaced key. `motion inspect` shows that record if the file differs. An observer can replace its voting key, which neither makes it a voter nor retires the old key: a proof that was forged under a leaked key would otherwise exclude the bank after its admission.

**Not chosen.** Matching by the BIC alone would admit the registered bank on the approvals for a file with other keys.

**Cost.** Part of rules version 3.

**Tests.** `an_observer_is_admitted_with_its_first_member_file_after_a_change` and `an_observer_replaces_its_voting_key_and_gets_no_vote_by_it` fail with the rules switched off.
