# A payment settled after a restored gateway had refused it as a possible duplicate

**Found by** a model tester of the history, on real processes. A held payment was signed in a halt, after a similar one had settled with `allow_similar`. After a restore, or in a new journal, its retry got DU03, and the signed copy settled when the halt ended.

**Cause.** The journal had lost the signature, and the declaration that the two differ. For a repeated UETR the ledger rejects the lost copy itself, but it does not compare similar payments.

**Fix.** While a lost signature may settle, such a refusal first revokes all earlier signatures, as a withdrawal does. The next check then finds the copy's entry, or refuses. One revocation serves the journal until its next restore.
Waiting for the end of the day instead would never end for a `meridel submit` that starts with a new journal each time. An expired copy would use up the id, which the sender needs for `allow_similar`.

A second model tester sent two such payments again in the other order, and got the refusal at admission, beside a pending one. Such a message is now accepted, and refused by its check.

**Cost.** One entry for each restored or new journal that refuses a possible duplicate. The bank's batches in flight are then signed again. In a halt, past the allowance or without the payment key, that payment stays pending.

**Test.** `new_journal_revokes_a_lost_signature_before_it_refuses_a_similar_payment` fails without either part of the fix.

## Every other refusal

A model tester then got DU03 for a reused UETR, and DU01, beside a held correction that the new journal had accepted first. The lost copy settled after the halt. The fix above covered one kind of refusal,
and a second condition covered corrections of suspended payments. Both are gone: while the journal has its mark, every refusal first revokes. That includes a token's limit, a value date in another time zone,
a file that other options refuse, and a refusal that is stored in the backup. A message that admission refuses waits for the revocation in its request, instead of being accepted for it.

| Option | Result |
|---|---|
| Revoke at each start | A `meridel submit` without a state directory would make the gateway's batches stale on every run. |
| Exempt a bank's first journal, as before | The history cannot show a first payment that the nodes only hold, so that payment could still be refused and settle. Removed. |
| Exempt a message of which no lost copy can settle | Chosen: an entry has its id or a UETR, it is withdrawn, its date or deadline has passed, or its value date is today in no zone. Counting a deadline in every zone too left each late message of a new journal pending in a halt, so that assumes an unchanged zone. The usual retries and duplicates then need no entry, also in a halt. |

A model tester of this fix found the one refusal that it missed: `meridel submit` turned an early payment into DT04 after the revocation step. It now does so before
(`new_journal_refuses_no_early_file_that_another_time_zone_makes_due`).

The revocation names the ledger of the process's first read, not the current one, so it leaves most of the gateway's own batches in flight valid.

**Tests.** `new_journal_revokes_lost_signatures_before_any_kind_of_refusal`, `new_journal_refuses_no_retry_in_a_halt_that_keeps_its_signature` and
`restored_journal_revokes_lost_signatures_before_it_reports_a_stored_refusal`.
