# The promise check joins the project

The check of [clients' records](independent-check.md) was one script of 4,400 lines outside the repository. Its extensions were lost twice, and nothing told a developer that a change had outdated it.
It is now `promise-check/`, and [docs/promise-check.md](../docs/promise-check.md) describes it.

## No rule became weaker

The script's 131 planted violations are the tests `test_planted_violations.py` (72) and `test_examples.py` (59). The first 72 were planted in a prefix of each real record, and counted if they added a message.
They are now planted in a record that is built by hand and has no violation, so their result does not depend on a run.

Before version 5 was added, the script and the package judged the same 192 records: one from real processes of 0.5.0 with 12,466 entries, its prefix, and both forms of each planted violation. They gave the same number of messages for every rule in all of them.

## Independence

The script took certificate verification and the binary form of motions from the Python client. The package has its own, written from formats.md and tested with the vectors, and a test forbids other imports.

## The short run

| Option | Why not, or cost |
|---|---|
| The long run for 20 s | Its limits of progress are in wall time, and the schedule of its 50 threads differs in each run. |
| The same without those limits | A rare fault, or a rare mistake of a rule, would still fail CI at random. |
| **A fixed sequence of steps in one thread, with timeouts ten times as long** | About 20 s. It shows that the check and the product still agree, and finds few races. |

## Schedules

A model tester's schedules for a gap in the history, a rolling loss of disks and a throttled node came along. One that slowed the executor's thread did not, because it finds that thread by an internal name.

## Release 0.6.0

`id_spelling`, `withdrawn_copy` and `false_withdrawal` are new, and so are the queue's reserves and the upgrade under load. All follow the documents alone, and `test_release_0_6_0.py` plants 21 violations.
One rule was wrong, and the new load showed it: `retry_position` refused the receipt of a batch with derived UETRs as the answer to a retry without them, which api.md promises. It now accepts exactly that.
As a control, a run of 25 s with 0.5.0 violates `withdrawn_copy` 47 times, and `id_spelling` 149 times if its record is judged as version 5.

A model tester then made 25 runs of 120 s on four commits up to 4f3a51ac, on a machine with a load of 60 to 220: 1.3 million operations and 857 faults, among them 55 liars, 26 power losses and 5 upgrades from 0.5.0. Twenty passed.

| Seed | Violation | Cause |
|---|---|---|
| 104 | `withdrawn_payment`, `stated_times` | A library's copy with the stated `date` settled after a withdrawal, because a value date a week later had replaced that date. It repeats without faults, also on 0.5.0. |
| 207 | `false_withdrawal` | The upgrade ended a correction whose original 0.5.0 had withdrawn while ledger time was ahead. Seen once. |
| 201 | `gateway_loss` | About 310 late payments needed 80 s for their results, after a used allowance and a new payment key. None was lost, and it did not repeat. |
| 301 | `progress`, `slow_progress` | The batches were ordered, but the client waited only 1 s for each receipt; it now waits 5 s at the end. The heal of 10.1 s was not analysed. |
| 307 | `slow_progress` | The ledger committed in every second, but the probe waits only 0.4 s for each receipt. |

## A review of those rules

A model that had not written them compared them with the documents. Each tightened condition has a planted violation that the earlier rule accepted.

| Rule | What it accepted | Now |
|---|---|---|
| `retry_position` | The receipt of the conflict that the ledger records for a retry without derived UETRs | Only the earlier of the two entries |
| `withdrawn_copy` | A copy that was ordered and did not settle; any copy that `meridel submit` had also sent; all copies after a restore that preceded the withdrawal | No entry for any of its transfers. Only another journal's `submit` excuses it, and a restored journal is judged by its own acceptances. |
| `false_withdrawal` | Any DS02 after a restore, after a `DELETE` that got 404, or of a correction that followed a cancellation | The restore's own withdrawals are recorded, and the load sends such corrections. |
| The wait of 5 s for each receipt while the check drains | | Unchanged. It is the client's timeout, and half the limit of progress. The drain still ends after 45 s, and `slow_progress` does not use it. |

A copy that 0.5.0 held at the upgrade stays exempt, since the record cannot show whether that release had signed it.

The first runs with these rules showed one that was too strict. In seed 502, `time_lead` reported the copy with `expires_at_ms` 0 that `meridel submit` signs for the receipt of a conflict. It cannot settle, which `execution` checks, so `time_lead` now skips exactly such a batch.
Seed 503 showed that a `DELETE` can record its withdrawal and still get 409, if the payment is refused as late meanwhile. The documents allow that, so it counts as a cause. The same seed found [a false DS02](bugs/resent-original-ends-with-its-copy.md), which the earlier rule had excused by a restore.

Seed 280001 with power losses had two violations, and both were the check's own.

| Rule | What happened | Why the answer was right | Now |
|---|---|---|---|
| `scenario_result` | A `DELETE` had cancelled other content under a numeric id. The load then paid its message as a library's batch under another spelling, with the other `atomic`, and the message got DU01. | Another `atomic` is other content. `librarys_payment_beside_a_cancelled_spelling_answers_only_for_its_own_content` shows on real processes that each spelling gets the receipt with equal content, and DU01 otherwise. | DU01 may stand beside a library's batch with another `atomic`, or another `date` than a CSV file's. Seed 920117 added one that a library sends after the request, if the id also has other transfers. Six planted violations cover the rest. Seed 280001 then passed. |
| `gateway_loss` | A message that was built as the clocks moved 95 days got DT04 at the old time, and 404 after 103 days. | The retention counts from the result, and the check counted from the message's date. | It counts from the day before a step for a message that is built within 3 s of it. |
