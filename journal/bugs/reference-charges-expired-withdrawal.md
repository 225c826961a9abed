# The reference ledger charged an expired withdrawal as unsettled

**Found by** a campaign, as "position 106 exceeds the allowance".

**Cause.** The allowance of a minute counts the share of a batch's transfers that did not settle. The ledger charges none for a batch without transfers, and the reference charged all its bytes if it had expired. The ledger's rule is released, and matches the documents.

**Test.** `an_expired_withdrawal_uses_none_of_the_allowance_for_unsettled_transfers`.
