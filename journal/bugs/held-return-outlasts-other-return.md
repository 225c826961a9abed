# A return that was held for over 90 days returned its credit a second time

**Found by** the [randomized test of stopped payments](../stopped-payment-tests.md), in seed 2001. The gateway held a return for 95 days, and was backed up. Another journal returned the credit, and the gateway refused its own. On the value date the backup was restored, the return was sent again, and it settled.

**Cause.** Only a new return is compared with the credit's whole history. A held one relies on the journal's index, which forgets after 90 days. A running gateway refuses it in time, because it checks a held payment every day; one that has not run since the other return does not.

**Fix.** A return must be due within 80 days of its acceptance, so the index still has every return since. Keeping the entries of returns for a year would also have locked their batch ids that long.

**Cost.** A return for a later day gets DT04, also one that an earlier release has accepted. Send it again later. The first fix also refused one that 0.5.0 had already signed, which then settled (found by a model tester). Such a return now waits for its copy or for the revocation. `long_held_return_is_refused_only_if_no_signed_copy_can_settle` builds the records that 0.5.0 leaves, and was seen to fail without that fix.

**Test.** `held_return_is_not_paid_after_another_client_has_returned_the_credit`. Without the fix it fails at the status of the distant return; only the seed has shown the second payment. `only_a_new_return_needs_the_history_and_a_recent_original` held a return for 91 days. It now requires DT04 for that return 91 and 81 days ahead, and then holds the same message for the longest time, 80 days, past the credit's 90.
