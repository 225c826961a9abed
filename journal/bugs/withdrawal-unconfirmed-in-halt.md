# A withdrawal is not confirmed in a halt (open)

**Found by** comparing the manual with that of 0.3.0, in which `DELETE` gave 200, 409 or 404. It now gets 503 while the ledger orders no batch of the bank.

**Cause.** The fix for [a copy of the journal that paid a withdrawn payment](copy-of-bank-directory.md) confirms a withdrawal only from an entry on the ledger.

**Not fixed.** A 200 from the journal alone is the old bug, which moved money, while this one delays an answer. A halt orders no batch, by promise 8, and an entry
of another kind would still fail without a quorum. That was reasoned, and not built.

**Test.** `known_issue_a_withdrawal_is_not_confirmed_in_a_halt`.
