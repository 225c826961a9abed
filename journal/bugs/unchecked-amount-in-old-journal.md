# A flipped bit in a journal of 0.1.0 changed an amount

**Found by** a model tester of the gateway. After the upgrade, 900.01 was paid as 42,843.05.

**Cause.** That format holds a pending payment without UETRs once, with no checksum. A damaged one is byte for byte a valid payment of another amount.

**Fix.** Such a payment is suspended until a message with the same transfers arrives. At first only its own retry released it, so a copy under another id waited
for ever, and later payments passed it. They are now suspended with it.

That suspended every intact payment too. The tables have no redundancy: the batch is unsigned, `original` holds only identifiers, the indexes hold the id and the finish time,
and only a batch with UETRs has a content hash. But the frames of SQLite's write-ahead log have checksums, and 0.1.0 left its log in place in 12 of 12 stops by SIGTERM.
A payment is now paid unattended if it was inserted after the start of that log: the log holds the journal's creation, or the intact main file lacks the row. That its page is in the
log proves nothing, since SQLite copies a damaged page there when it adds a row.

A later count with one pending payment: SIGTERM removed the log in 20 of 100 stops, and exactly those payments were suspended. SIGKILL kept it in all 100, so the upgrade steps name that signal.

**What cannot be fixed.** Without the log, an intact journal with 42,843.05 and a damaged one with 900.01 are the same bytes, and the ledger has seen neither payment. Whatever pays the
first unattended pays the second too.

**Cost.** The conversion copies the log, of up to about 128 MiB, and may read the main file twice. A payment that has been checkpointed after the log's first restart, or whose log is gone, is still suspended.

**Test.** `version_1_payment_without_a_checksum_is_paid_only_as_it_is_sent_again`. It failed on the code before the fix, as did
`version_1_payments_in_the_write_ahead_log_are_paid_unattended`. `write_ahead_log_authenticates_no_payment_that_it_copied_from_the_main_file` bounds the exception.
`known_issue_a_checkpointed_version_1_payment_without_a_uetr_is_not_paid_unattended` keeps the assertion that the older tests lost.

**Since 0.5.0**, [every pending payment of an old journal is suspended](misread-pending-payment.md), so the search of the log and its tests are deleted.
The test is now `flipped_bit_in_a_version_1_journal_pays_no_other_amount`.
