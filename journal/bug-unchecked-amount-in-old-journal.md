# A flipped bit in a journal of 0.1.0 changed an amount

**Found by** a model tester of the gateway. After the upgrade, 900.01 was paid as 42,843.05.

**Cause.** That format holds a pending payment without UETRs once, with no checksum. A damaged one is byte for byte a valid payment of another amount.

**Fix.** Such a payment is suspended until a message with the same transfers arrives. At first only its own retry released it, so a copy under another id waited
for ever, and later payments passed it. They are now suspended with it.

**Cost.** Intact payments are suspended too. A bank that upgrades from 0.1.0 must empty its backlog first, or send it again. Two older tests now do that.

**Test.** `version_1_payment_without_a_checksum_is_paid_only_as_it_is_sent_again`. It failed on the code before the fix.
`known_issue_an_intact_version_1_payment_without_a_uetr_is_not_paid_unattended` keeps the assertion that the older tests lost.
