# A late file behind a held payment blocked its other rows

**Found by** a model tester of the gateway. Three days after its value date it was still pending.

**Cause.** Times were checked only if the table had no verdict.

**Fix.** A hold ends at the payment's last instant, and the file is then refused. The code is DU03 and not DT05, because its repeated row will still be paid.

**Cost.** None.

**Test.** `late_file_behind_a_held_payment_frees_its_other_rows`. It failed on the code before the fix.
