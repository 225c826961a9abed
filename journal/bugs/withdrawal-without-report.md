# The upgrade paid a copy of a withdrawn payment, or withdrew a correction

**Found by** a model tester of the upgrade from 0.5.0 and 0.4.0.

| Trigger | Result | Cause |
|---|---|---|
| A correction has taken the withdrawn id, or the withdrawal is older than `retention_days` | A held copy under another id was paid | The conversion found withdrawals only by their reports |
| An original and its copy were withdrawn, with a correction between the two | The correction was DS02, depending on the ids | It converted them in the order of their ids. A copy is known as one only after its original. |

**Fix.** The conversion takes the withdrawals in the order of their results. One without a report still has its message, with a hash of the transfers and their derived UETRs, and these find its copies.
That leaves its time and its sequence number.

- A correction under its id bounds both. The time is at most that of the bank's last batch without transfers before that correction, which the index has. So a payment that was sent again after the withdrawal is paid, unless another withdrawal came between.
- After the retention nothing bounds them. The pending payment is as likely an original whose copy was withdrawn, or a correction, so it is suspended. A search of the history would give the time, but not which of the two came first.

**Cost.** If the copy was withdrawn and its id used again, its original is DS02, and must be sent under a new id. With such a withdrawal, the conversion reads every pending payment once.

**What remains.** The hash identifies stated UETRs only if the copy has exactly the withdrawn transfers, or the withdrawn message has one.

**Tests.** `withdrawal_whose_id_a_correction_has_taken_ends_only_its_earlier_copies`, `withdrawal_whose_report_was_pruned_suspends_a_possible_copy` and `withdrawal_of_a_copy_under_version_5_ends_no_correction_whatever_the_ids`. Each was seen to fail without the fix.
The third also failed on the first version, which raised the sequence number of endings only at the end of the conversion.
