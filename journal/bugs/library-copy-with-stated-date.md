# A library's copy with the stated date outlasted a withdrawal

**Found by** the promise check, seed 104, and repeated by a model tester, also on 0.5.0. A file has the `date` of today and a value date in seven days or more. After its withdrawal, a library's copy with today's `date` settled.

**Cause.** A value date that is over four days later replaces the batch's date, and the cancellation covered six days on either side of that. The journal did not keep the stated date.

**Fix.** A withdrawal covers every date that a copy of its file can have. The payment keeps `other_dates`, and `list_cancelled_copies` gives the records for each entry of a withdrawal, and for their repetition after a new key.
A payment that 0.5.0 has accepted gets that date when the upgrade reads its request again. One record from the stated date to the value date would refuse equal payments for up to a year.

The first fix kept only the first file's date, and took it from the upgrade only for a payment that resumes. A model tester paid a copy with the date of a retry, and one of a payment that a new time zone had suspended. Each accepted retry and each reading now adds its dates, and overlapping ranges share a record.

A cancellation needs no second record: a transfer waits only from its value date on, when the window of a date that is seven days earlier has ended.

**Cost.** For each separate range, 20 bytes in the entry and one more of the bank's 2,048 listed cancellations.

**What remains.** A withdrawal under 0.5.0 has deleted the request, and 0.4.0 stored none, so nothing has the stated date. A file with a new date that follows the withdrawal gets DS02 without a new record. Such a copy can settle until that date's window ends, at most six days after it.

**Tests.** `withdrawal_stops_a_librarys_copy_with_the_stated_date_or_the_value_date` and `payment_of_an_earlier_release_gets_the_dates_of_its_reading`, and `withdrawal_stops_a_librarys_copy_with_the_date_of_a_retry`. Each was seen to fail without the fix.
