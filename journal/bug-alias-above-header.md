# A transfer to an alias above the CSV header was skipped

**Found by** a model tester of the gateway. A spreadsheet's sort puts a numeric alias above the header. The other rows were paid, with ACSC.

**Cause.** A file is first read without aliases, so that most need no member list. That result stood if every creditor was a member. But aliases also decide whether a title,
or a line within a quoted cell, is a transfer.

**Fix.** The directory records whether any CSV cell was looked up as a bank without being a member's BIC. Such a file is read again with the current members.

**Cost.** A file with a title such as `Total,EUR,900.00` needs a fresh read, and gets 503 without a quorum.

**Test.** The CSV rows of `payment_under_an_overridden_alias_is_recognized_and_new_ones_reach_the_new_member`, which fails without the fix.
