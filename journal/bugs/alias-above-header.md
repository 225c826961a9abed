# A transfer to an alias above the CSV header was skipped

**Found by** a model tester of the gateway. A spreadsheet's sort puts a numeric alias above the header. The other rows were paid, with ACSC.

**Cause.** A file is first read without aliases, so that most need no member list. That result stood if every creditor was a member. But aliases also decide whether a title,
or a line within a quoted cell, is a transfer.

**Fix.** The directory records whether any CSV cell was looked up as a bank without being a member's BIC. Such a file is read again with the current members.

**First attempt.** The gateway took those members from a fresh read. A second tester showed that a reference with a line break then got 503 in an outage, instead of 202.
The second used its last list, and the test failed once, when the file came before the first read. So the gateway tries a fresh read, and uses
its last list only in an outage. The test now registers the member under an idle gateway, which failed with the second attempt.

**Cost.** A file with such a reference, or a title such as `Total,EUR,900.00`, is parsed twice, and costs a fresh read. The first in an outage waits 5 s.

**Test.** The CSV rows of `payment_under_an_overridden_alias_is_recognized_and_new_ones_reach_the_new_member`, which fails without the fix. With only the first attempt, its last row gets 503.
