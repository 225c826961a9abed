# A retry of a similar payment made the gateway reject a held one

**Found by** a model tester of payments. The similar payment had been paid with `--allow-similar`, and was retried without it.

**Cause.** The retry's claim showed the settlement without that declaration, as the indexed transaction ids now do too.

**Fix.** Such a transfer is hidden from the payments that were accepted before it. The first fix hid it for any later claim with the option, so a second
tester's unchecked copy hid a settled payment, which was paid again. The declaration now counts only once its batch is signed as new.

**Cost.** One record for each such batch.

**Tests.** `submit_respects_the_identifiers_of_a_held_payment`, `later_declaration_hides_no_settled_payment`. The first failed before the first fix, and the
second on it.
