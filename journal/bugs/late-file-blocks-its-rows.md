# A late file behind a held payment blocked its other rows

**Found by** a model tester of the gateway. Three days after its value date it was still pending.

**Cause.** Times were checked only if the table had no verdict.

**Fix.** A hold ends at the payment's last instant, and the file is then refused as late. The first fix answered DU03, which the table does not give to an exact
copy. The long randomized test then reported a DU03 without a cause, probably this one. Seeds 3 to 12 have passed since.

A held payment whose `date` cannot be ordered on its due day was also refused only on that day. It is now refused at once:
`payment_whose_date_is_unorderable_when_it_is_due_is_not_held`, which failed before.

**Cost.** None.

**Test.** `late_file_behind_a_held_payment_frees_its_other_rows`. It failed on the code before the fix.
