# A late file behind a held payment blocked its other rows

**Found by** a model tester of the gateway. Three days after its value date it was still pending.

**Cause.** Times were checked only if the table had no verdict.

**Fix.** A hold ends at the payment's last instant, and the file is then refused as late. The first fix answered DU03, which the table does not give to an exact
copy. The long randomized test then reported a DU03 without a cause, probably this one.

**Cost.** None.

**Test.** `late_file_behind_a_held_payment_frees_its_other_rows`. It failed on the code before the fix.
