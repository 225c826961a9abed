# The upgrade paid a copy of a withdrawn payment, or withdrew a correction

**Found by** a model tester of the upgrade from 0.5.0 and 0.4.0.

| Trigger | Result | Cause |
|---|---|---|
| A correction has taken the withdrawn id, or the withdrawal is older than `retention_days` | A held copy under another id was paid | The conversion found withdrawals only by their reports |
| An original and its copy were withdrawn, with a correction between the two | The correction was DS02, depending on the ids | It converted them in the order of their ids. A copy is known as one only after its original. |

**Fix.** The conversion takes the withdrawals in the order of their results. One without a report still has its message, with a hash of the transfers and their derived UETRs, and these find its copies.
That leaves its time and its order among the journal's messages.

- The index has the entry's time, and the list of keys that are deleted with an entry ties it to the cancellation. A payment that was accepted after it goes on.
- An earlier one is DS02 if a correction has taken the id, and otherwise suspended: it is then as likely an original whose copy was withdrawn. So it is if the entry has left the index.
- The entries of 0.4.0 name no message there, so the bank's last one before the correction stands in.

The first version (89b031a7) used that stand-in for every release, and suspended every equal payment that was over 8 days old if no correction had the id. A second model tester showed three corrections that it stopped:
after a restore, after an unrelated late refusal, and after a reuse of the id on day 100. The first two are now paid, and the third is suspended.

That tester found two more regressions of it. A report under another spelling than its withdrawal was not converted at all. And the estimated ending of a copy made its withdrawn original count as ended, so that a second copy was paid.
Every report is now converted, and before the others. So if a correction has taken an original's id and repeats its payment, the later withdrawal of a stale copy ends it, since nothing shows which of the two was the original.

**Cost.** If the copy was withdrawn and its id used again, its original is DS02, and must be sent under a new id. With such a withdrawal, the conversion reads every pending payment once.

**What remains.** The hash identifies stated UETRs only if the copy has exactly the withdrawn transfers, or the withdrawn message has one that the copy repeats exactly. That tester paid copies with reordered rows, a further row, another reference and no UETR, as 0.5.0 would have.
Hashing subsets and orders of the rows would find the first two only for a few rows, and nothing finds the others. Suspending every earlier payment with the same date would stop a bank for one correction. Neither was built; the upgrade's first step names the case.

**Tests.** `withdrawal_whose_id_a_correction_has_taken_ends_only_its_earlier_copies`, `withdrawal_whose_report_was_pruned_suspends_a_possible_copy` and `withdrawal_of_a_copy_under_version_5_ends_no_correction_whatever_the_ids`. Each was seen to fail without the fix.
The third also failed on the first version, which raised the sequence number of endings only at the end of the conversion.

**An id that was withdrawn twice** (a model tester; a regression of 07ee3189). Messages that differ only in their earliest time share a cancellation key, and the first entry's time dated both. A copy of the second was paid.
A payment between the first and the last entry is now suspended. Test: `payment_between_two_withdrawals_with_one_key_is_suspended`, seen to fail with the first time alone.

**Open, and regressions of the fixes above.** The same tester found two corrections that get DS02:

- Its original's id was used again, and a stale copy was withdrawn afterwards (a9687a6e). That copy counts as the original. Each order of the conversion loses one case, so what lies between the two withdrawals should be suspended.
- 0.4.0 withdrew the original, the id was used again, and 0.5.0 recorded the cancellation at its own upgrade (07ee3189). A cancellation after the id's reuse cannot date the withdrawal. It has no test.
