# A withdrawal while ledger time was ahead ended messages that were no copies

**Found by** a model tester, in the unreleased fix of [copies](../payment-identity.md).

**Symptom.** A `DELETE` while ledger time was 10 days ahead also made DS02 of a message with another value date. And the conversion of a journal of 0.5.0 ended a correction that was sent after such a withdrawal and its reset.

**Cause.** An ending kept the time of its entry. By that time every earliest time within the lead had passed, and every acceptance within it came first.

**Fix.** The scan stores the resets. An entry whose time a reset has undone counts with that motion's `to_ms`. Until the reset, the local clock stands in, which only postpones, since nothing is signed meanwhile.
`to_ms` can precede the entry, so for another client's cancellation in a lead, every message from before the scan counts as earlier.

A model tester then showed that two resets without a correct entry between them gave an empty range of wrong times, since it ran from the lead's first entry to its last. It now runs from the least to the greatest (`reset_corrects_the_time_of_a_withdrawal_after_a_larger_lead`, seen to fail without that).

| Option | Why not |
|---|---|
| Store the local time in the ending | A gateway whose clock is behind would then pay a copy. The conversion has no such time. |
| Compare with the local clock at the check | It shows nothing once the lead has passed. |
| The time of the first entry after the reset | On an idle ledger it follows the correction. |

**Cost.** A search by time for each reset. The first fix also read the end of each epoch, which [delayed payments](scan-downloads-each-epochs-end.md).

**What remains.** A lead that ends without a reset counts as correct. The conversion knows no position of a withdrawal, so it takes one at a time that the lead had too as ahead, and pays a copy from after the reset, as 0.5.0 did.

**Tests.** `withdrawal_while_ledger_time_is_ahead_ends_its_copy_and_no_other_value_date`, `reset_corrects_the_time_of_a_withdrawal_after_its_lead_has_passed` and the unit test `ending_with_a_time_that_was_ahead_covers_only_earlier_copies` each failed without the corrected time.
Only the last covers cancellations and the conversion; the tester's script with the program of 0.5.0 passes too.
