# A withdrawn CSV file was accepted again under the next day's date

**Found by** a model tester of the gateway. The file and its `batch_id` were unchanged, and it had a value date. The sender set `date` to the current day.

**Cause.** Only the date from `CreDtTm` counted as one that a retry renews.

**Fix.** A withdrawal also covers any batch date beside the same stated value date. Without a value date, another date still makes another payment.

**Cost.** A correction that changes only the batch date of such a file needs a new id.

**Test.** `withdrawn_file_with_a_value_date_outlasts_a_new_batch_date` fails without the fix.
