# A pending payment keeps an earlier release's wrong reading

**Found by** a model tester, by reading. Reproduced with 0.3.0: it held a CSV file whose rows two ditto marks had merged, and after the upgrade 9,000.00 was paid instead of 2.00.

**Cause.** The journal holds the parsed batch, and not the file.

**No general fix is possible.** If the marks were in an ignored column, or the unread part was a foreign element or a second body, the record equals that of a correct file. Suspending
every pending payment at the upgrade would make correct ones miss their value dates. A merged reference or a moved time leaves a trace, but nothing checks for those.
The upgrade steps ask for a review of the held payments.

**Test.** `known_issue_a_pending_payment_keeps_the_reading_of_an_earlier_release`.
