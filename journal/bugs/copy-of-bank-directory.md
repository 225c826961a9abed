# The prescribed copy of the bank directory paid a withdrawn payment

**Found by** a model tester of the operator's tools. The copy held the journal, and was put back after a withdrawal.

**Cause.** Only the journal knew of a withdrawal, and only `gateway backup` suspends pending payments.

**Fix.** A rolled-back disk can learn only from outside, so the gateway records each withdrawal on the ledger, as a batch without transfers under an id of its own.
The history scan before each signature ends the payment. That scan is also what confirms a withdrawal, so there is one path.

A rollback loses signatures too. The entry therefore makes the bank's [earlier history checks stale](recent-signature-outlasts-withdrawal.md).

**Failed attempts.** The first fix changed only the manual. The file's inode misses snapshots, and an expired copy of the payment uses up its id.

A second model tester broke the first form of this fix in four ways:

- `message` was a JSON array of numbers, so two large withdrawals exceeded the Python client's limit on values. It is now hexadecimal.
- Without the HSM, a rolled-back journal confirmed a payment that it had signed. A [withdrawal key](withdrawal-without-hsm.md) now signs the entry there too.
- A restored journal gave a withdrawn message an earlier generated id. Withdrawals are now also found by their transfers.
- Nodes kept an entry through a halt, in which a later process signed the payment. None is sent in a halt.

A backup over 90 days old also confirmed the withdrawal of a settled payment, whose entry was pruned. Its date window is now searched first.
A new journal read only 90 days of history, and paid a message that was withdrawn before that. It now reads withdrawals for the longest hold and its date window,
so its first scan of a ledger over a year old downloads about four times as much.

**Cost.** One entry and one commit for each withdrawal, which shows other members its id and times. In a halt, or past the allowance, `DELETE` stops the payment but
gets 503, and a correction must wait. Three tests in `failover.rs` had a 200 in a halt, and now expect it after the halt. Rules 3 gain a condition and a number for each bank.

**Tests.** `file_copy_of_the_journal_pays_no_withdrawn_payment`, those in `rollbacks.rs`, `restarted_gateway_needs_its_hsm_to_confirm_the_withdrawal_of_a_due_payment`,
and `withdrawal_without_the_hsm_outlasts_a_rollback_after_its_return`.
Each failed on the gateway before the fix. The rule has two tests in `version_3.rs`.
