# A library's copy with the stated date outlasted a withdrawal

**Found by** the promise check, seed 104, and repeated by a model tester, also on 0.5.0. A file has the `date` of today and a value date in seven days or more. After its withdrawal, a library's copy with today's `date` settled.

**Cause.** A value date that is over four days later replaces the batch's date, and the cancellation covered six days on either side of that.

**Fix.** A withdrawal's record has no first date: it covers every `date` up to six days after the payment's. No file of that payment can be paid with a later one. So nothing depends on which files a journal has seen.
A gateway records a withdrawal of 0.5.0 again: as an own cancellation if it has the report, and otherwise like one of 0.4.0. An entry whose range already starts before every open date window needs no repetition.

| Option | Result |
|---|---|
| Keep the first file's date (2 records) | A model tester paid a copy with the date of a retry, and one of a payment that a new time zone had suspended. |
| Keep the dates of every retry and reading (at 2109b320) | A model tester paid a copy after a restore had lost a retry. The payments that 0.4.0 had accepted or 0.5.0 had withdrawn had no stored date at all. |
| Ignore `first_date` in version 5 of the rules | Not built. It needs no repeated entry, but changes the meaning of a range that a library has signed. |
| One record without a first date | Chosen. It deletes `other_dates`, and takes one of the bank's 2,048 records instead of one for each range. |

A cancellation of waiting transfers at first kept its six days on either side. A model tester cancelled one while ledger time was 30 days ahead, and paid a copy with the true date after the reset. It now has the same range (`cancellation_under_a_wrong_time_stops_a_copy_with_the_true_date`; only the tester's script was seen to fail without that).

**Cost.** A library cannot pay equal transfers under the withdrawn id before the payment's date: it gets `cancelled`, and needs a new id. The gateway already kept that id for the whole hold.
A withdrawal that overflows the list extends the filter's range to all earlier dates.

**Tests.** `withdrawal_stops_a_librarys_copy_with_the_date_of_a_retry_that_a_restore_has_lost`, `withdrawal_stops_a_librarys_copy_with_the_stated_date_or_the_value_date` and `new_journal_extends_a_cancellation_of_0_5_0_to_the_dates_of_the_hold`. Each was seen to fail without the fix.
