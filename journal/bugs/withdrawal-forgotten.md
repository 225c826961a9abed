# A withdrawn payment was paid

**Found by** a model tester of the gateway. The unchanged message settled after a correction under its id, through `meridel submit`, and after a jump of ledger
time.

**Cause.** The payment's report was the only record of its withdrawal. A correction replaced it, pruning deleted it, and only the gateway's admission read it.

**Fix.** A withdrawal is a record of its own, which every check reads before a signature, and which is never deleted. It is matched by the rule for
retries, since a hash would miss `042` beside `42` and a new `CreDtTm`. The conversion to version 4 creates it from stored DS02 reports. If another client pays
the batch all the same, the report shows that.

Reading showed one more way: a rejected correction used up a generated id, so the withdrawn message moved on to the next.

The first fix deleted the record like a claim, after which the message settled under a new `CreDtTm`. A later model tester found two more ways. A generated id
became free when its entry was pruned, so the message returned to it; the number of skipped ids is now stored. And a record of 0.3.0 has only the limiting times, so a
message with two deadlines no longer matched in another zone; those are now compared too.

A third showed that a time of day without a value date follows `CreDtTm`, so a retry on the next day was a correction. If every transfer has a UETR, a withdrawal now matches by the
times as written: `withdrawal_with_a_time_of_day_outlasts_a_new_creation_date`, which fails without that.

**Cost.** Each withdrawal stays in the journal for good. One more lookup for each check. The conversion reads every stored payment.

**Tests.** `withdrawal_outlasts_corrections_under_its_id`, `submit_refuses_a_withdrawn_payment`,
`withdrawal_and_transaction_id_outlast_two_jumps_of_ledger_time`, `withdrawal_outlasts_a_correction_that_uses_up_its_generated_id`,
`withdrawal_outlasts_the_deletion_of_claims`, `withdrawal_outlasts_the_entry_of_an_earlier_generated_id`, `window_of_an_older_journal_is_the_same_in_another_time_zone`,
`withdrawn_batch_that_another_client_pays_is_reported_as_settled`. Each failed on the code before the fix.
