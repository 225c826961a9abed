# Two journals paid the other rows of one file twice

**Found by** a model tester of the gateway, after the journal had admitted the gap.

**How it showed.** Two hosts with their own state directories submitted one file at the same time under different batch ids. The row with a UETR settled once. The row without an identifier settled 39 times in 20 files.

**Cause.** Each journal checks the history before it signs, and neither sees the other's batch in flight. The ledger then rejected only the transfer with the repeated UETR, although a journal that knows of the repetition pays no row.

**Fix.** Under rules version 3, a batch with `history_check` that repeats a UETR of an earlier entry is reverted like an atomic one. One variable decides both the revert and the release of the UETRs that the batch had taken; with two, a rebuilt duplicate table would differ from a live one. The same run now settles each row 20 times.

**Not chosen.** Refusing the batch without an entry leaves the gateway signing it again until it expires. Changing version 2 would break the replay of old entries.

**Cost.** A new version of the rules. Two tests of the gateway asserted the partial payment, and now expect none. A file that has no identifier in any row, sent under two ids, is still two payments.

**Tests.** `a_checked_batch_that_repeats_a_settled_uetr_pays_nothing` fails with the rule switched off. `any_other_rejection_in_a_checked_batch_affects_one_transfer` covers what must pass, and `a_checked_copy_pays_its_other_transfers_only_before_rules_3` the reference ledger. `the_upgrade_keeps_retired_keys_allowances_and_resets_of_time` fails if the upgrade entry builds a new state, as the one to version 2 did.
