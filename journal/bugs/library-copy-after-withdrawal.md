# A library's copy settled after a confirmed withdrawal

**Found by** a model tester of late payments. It was a known issue, and 0.3.0 behaves alike.

**Cause.** A withdrawal revokes only signatures with a history check, and a library signs offline without one.

**First fix.** The first entry of a withdrawal takes an id that derives from the withdrawn content, without derived UETRs. The ledger refuses a batch without a history check while it remembers that id,
as for a [late refusal](late-batch-after-reset.md). So there is no new field, state or entry. A correction has other content, and passes under the same id. An expired copy would have used up that id.
Later entries for the same content keep the id that covers their own fields, since they would otherwise be retries of the first.

At first the id covered the earliest time too. A model tester of that rule paid a copy without `not_before_ms`, which the gateway had set from the value date.

**Cost.** Once a bank has withdrawn a payment, each of its batches without a history check needs one more hash and lookup. That was not measured. A library cannot pay the unchanged batch deliberately for up to a week, not with other times either. The gateway and `meridel submit` can correct those.
The refusal is `outside_date_window`, since released clients cannot decode a new code.

**What stayed.** The entry's date was at most tomorrow, so the ledger forgot it within a week, and a copy with a later `date` outlasted it. Nor did the id cover `042` for `42`, or another `date`.

**Second fix.** The entry now holds a cancellation, which the ledger keeps in its state: by normalized id, transfers and a range of dates. One entry serves a withdrawal, also of a late payment, which took two.
Its key uses the hash that journals have always stored for a withdrawal. So a conversion publishes the earlier withdrawals again, unless every copy's window has ended; with a key over the whole batch,
those whose report was already deleted could not have been. The gateway no longer derives ids from content, or looks up whether one is taken.

A model tester of this fix paid two more copies. One had the other value of `atomic`, which the hash covers, so a cancellation now names both. The other was withdrawn under 0.4.0 after the backup
that the new release restored, so no conversion saw it. A scan now marks each withdrawal whose entry has no cancellation.

**Tests.** `withdrawal_stops_a_library_copy_but_no_correction` covers holds of 1, 7 and 366 days, three spellings and other dates, and `conversion_cancels_the_copies_of_withdrawals_of_0_4_0` the conversion.
`withdrawn_batch_that_another_client_pays_is_reported_as_settled` gives its copy a history check, which the rule lets through.

**An intermittent test.** `copy_learns_of_a_withdrawal_that_is_older_than_the_index` failed once after this change. Its output was not kept, and 1,050 more runs passed, so the cause is not proven.
It had an older race: its report is 200 days old, and the first pruning deletes it if that runs between the scan and the request. With that order forced it failed, and with a longer retention, which it now has, it passed.
