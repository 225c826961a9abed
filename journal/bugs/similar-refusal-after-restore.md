# A payment settled after a restored gateway had refused it as a possible duplicate

**Found by** a model tester of the history, on real processes. A held payment was signed in a halt, after a similar one had settled with `allow_similar`. After a restore, or in a new journal, its retry got DU03, and the signed copy settled when the halt ended.

**Cause.** The journal had lost the signature, and the declaration that the two differ. For a repeated UETR the ledger rejects the lost copy itself, but it does not compare similar payments.

**Fix.** While a lost signature may settle, such a refusal first revokes all earlier signatures, as a withdrawal does. The next check then finds the copy's entry, or refuses. One revocation serves the journal until its next restore.
Waiting for the end of the day instead would never end for a `meridel submit` that starts with a new journal each time. An expired copy would use up the id, which the sender needs for `allow_similar`.

A second model tester sent two such payments again in the other order, and got the refusal at admission, beside a pending one. Such a message is now accepted, and refused by its check.

**Cost.** One entry for each restored or new journal that refuses a possible duplicate. The bank's batches in flight are then signed again. In a halt, past the allowance or without the payment key, that payment stays pending.

**Test.** `new_journal_revokes_a_lost_signature_before_it_refuses_a_similar_payment` fails without either part of the fix.
