# A pending payment keeps an earlier release's wrong reading

**Found by** a model tester, by reading. Reproduced with 0.3.0: it held a CSV file whose rows two ditto marks had merged, and after the upgrade 9,000.00 was paid instead of 2.00.

**Cause.** The journal holds the parsed batch, and not the file.

**Fix.** The first round after a conversion reviews the pending payments, with the current members and zone. Three errors leave a trace. A merged reference holds a line break, a
currency and a bank; without the last, a list of invoices was suspended. A creditor has an alias that a later member overrides. A time of day is stored with its text, so it is read again. Such a payment is suspended until this release reads
its file alike. A retry that matches only by the times as written, or under the earlier alias, confirms nothing and gets DU01.

A model tester of that fix showed that a suspended payment with a signature could be neither withdrawn nor corrected. Its withdrawal now revokes the signature, and gets 409 only if
the copy is ordered first. The signed half of the test with merged rows fails without that.

**What cannot be fixed.** If the marks were in an ignored column, or the unread part was a row above the header, a foreign element or a second body, the record is byte for byte that of a
correct file. So is one of 0.1.0 whose value date was ignored. The only remedy is to suspend every pending payment. Correct ones would then miss their value dates, which
`payments_continue_after_an_upgrade` forbids. The upgrade steps ask for a review of the held payments.

**Cost.** A correct payment with such a trace, such as one that names a former owner of an alias by its own BIC, must be sent again. So must
[those that would pass it](later-payments-pass-suspended-one.md).

**Tests.** The three in `earlier_readings.rs` fail without the review. `known_issue_a_pending_payment_keeps_the_reading_of_an_earlier_release` has no trace.
