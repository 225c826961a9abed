# A failed conversion suspended the payments of 0.1.0

**Found by** a model tester of the operator's tools. The first start lacked disk space, and the second suspended 100 intact payments.

**Cause.** Closing the connection checkpointed the write-ahead log, which has [their only checksums](unchecked-amount-in-old-journal.md).

**Fix.** The connection checkpoints on closing only once the conversion has committed. `gateway backup` keeps the log too, and now names such a journal's version instead of reporting damage.

**Cost.** None.

**Test.** `failed_conversion_and_backup_keep_the_write_ahead_log` failed before the fix.

**Since 0.5.0**, no conversion [needs the log](misread-pending-payment.md), so this fix is deleted. `backup_of_a_version_1_journal_names_its_version` keeps the test of the message.
