# A library's copy settled after a confirmed withdrawal

**Found by** a model tester of late payments. It was a known issue, and 0.3.0 behaves alike.

**Cause.** A withdrawal revokes only signatures with a history check, and a library signs offline without one.

**Fix.** The first entry of a withdrawal takes an id that derives from the withdrawn content, without derived UETRs. The ledger refuses a batch without a history check while it remembers that id,
as for a [late refusal](late-batch-after-reset.md). So there is no new field, state or entry. A correction has other content, and passes under the same id. An expired copy would have used up that id.
Later entries for the same content keep the id that covers their own fields, since they would otherwise be retries of the first.

At first the id covered the earliest time too. A model tester of that rule paid a copy without `not_before_ms`, which the gateway had set from the value date.

**Cost.** Once a bank has withdrawn a payment, each of its batches without a history check needs one more hash and lookup. That was not measured. A library cannot pay the unchanged batch deliberately for up to a week, not with other times either. The gateway and `meridel submit` can correct those.
The refusal is `outside_date_window`, since released clients cannot decode a new code.

**What stays.** The entry's date is at most tomorrow, so the ledger forgets it within a week, and a copy with a later `date` outlasts it. Remembering it for the longest hold of 366 days needs another lifetime in the duplicate table,
its pruning and state sync. Recording it again when the copy's window opens is a race with that copy. Neither was tried. Nor does the ledger know the gateway's other forms of a retry, such as `042` for `42`, or another `date` beside a value date.
A later withdrawal of the same content does not renew the id, as a model tester of the last fixes showed.
A converted withdrawal keeps only hashes of another form, from which that id cannot be computed.
`known_issue_a_library_copy_with_a_distant_date_settles_after_a_withdrawal` shows the first.

**Tests.** `withdrawal_stops_a_library_copy_but_no_correction`, `a_withdrawal_stops_only_unchecked_copies_of_its_batch` and, in the reference, `a_withdrawn_batch_is_not_ordered_without_a_history_check` fail without the rule.
`withdrawn_batch_that_another_client_pays_is_reported_as_settled` now gives its copy a history check, which the rule lets through.

**An intermittent test.** `copy_learns_of_a_withdrawal_that_is_older_than_the_index` failed once after this change. Its output was not kept, and 1,050 more runs passed, so the cause is not proven.
It had an older race: its report is 200 days old, and the first pruning deletes it if that runs between the scan and the request. With that order forced it failed, and with a longer retention, which it now has, it passed.
