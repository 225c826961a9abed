# A settled file whose time now needs a zone was a conflict

**Found by** a model tester of the gateway. 0.3.0 had paid `RjctTm` `20:00:00-05:00` without a `business_time_zone`. After the upgrade its retry got DU01, and paid nothing.

**Cause.** Such a time is now [refused](time-moved-to-another-date.md), and a file with unreadable times [is never a retry](file-of-older-release-is-conflict.md).

**Fix.** If only the missing zone makes its times unreadable, the refused file keeps their reading in UTC, which is that of 0.3.0. It can get a receipt, and is never signed.

**Cost.** None.

**Test.** `settled_file_whose_time_now_needs_a_zone_keeps_its_receipt` fails without the fix.
