# An invalid file reported a settled transaction id as plainly rejected

**Found by** a model tester of the gateway. Another transaction in it had the amount 0.

**Cause.** A transaction id needs its creditor and amount, which the refusal did not carry. An invalid CSV file carried no row at all.

**Fix.** The refusal has the terms of each readable transaction or row.

A second tester found that this covered only an invalid CSV row. It now covers every refusal of a CSV file whose header is readable, even without a batch id, and the UETRs of invalid JSON.

**Cost.** A refused file's transfers are read twice.

**Test.** `invalid_file_names_its_settled_transaction_id`. It failed for CSV before that half of the fix; the tester's script showed the XML half. Its later CSV and JSON cases each fail without their part of the second fix.
