# A library's copy with the stated date outlasts a withdrawal (open)

**Found by** the promise check, seed 104, and repeated by a model tester, also on 0.5.0. A file has the `date` of today and a value date in seven days or more. After its withdrawal, a library's copy with today's `date` settles.

**Cause.** A value date that is over four days later replaces the batch's date, and the cancellation covers six days on either side of that. The journal does not keep the stated date.

**Next step,** not tried yet: keep the stated date with the payment, and publish a second record for it. One record from the stated date to the value date would refuse equal payments for up to a year.

**Test.** `known_issue_a_librarys_copy_with_the_stated_date_outlasts_a_withdrawal`.
