# The same bytes were another message in another time zone

**Found by** a model tester who attacked the first fixes. A withdrawn message was paid once `business_time_zone` was set, or by a `submit` without that setting.

**Cause.** Retries were compared by their first and last instants, which depend on the zone. For the same reason a settled file became DU01.

**Fix.** Claims and withdrawals also store a digest of the value date and the times as written. Either comparison makes a retry.

A digest of the bytes would miss a retry with a new `CreDtTm`.

A later tester upgraded and set the first zone together. An older record lacks a time that was no limit in UTC, such as `FrTm` 00:00, so its withdrawn message was paid. A message is now
also compared as UTC reads it: `time_that_was_no_limit_in_an_older_journal_makes_no_other_message`, which fails without that.

**Cost.** 32 bytes for each claim with a time limit. Claims from before version 4 have no digest.

**Test.** `message_is_unchanged_in_another_time_zone`. It failed on the code before the fix.
