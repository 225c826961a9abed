# A withdrawn leg was paid outright

**Found by** a model tester. After `DELETE`, the same file without the terms settled with no counter-leg. So did a withdrawn file with the other value of `atomic`.

**Cause.** The withdrawal matched one hash, which covers both parameters.

**Fix.** It matches both values of `atomic`, and the withdrawal of a leg also records its form without terms. The conversion of the journal does that for the legs of 0.5.0. See [the decision](../payment-identity.md).

**Cost.** One more entry for each withdrawn leg. Version 6 of the journal.

**Tests.** `withdrawn_message_stays_unpaid_without_its_terms_or_atomic`, and `withdrawal_of_version_5_covers_its_leg_without_terms_and_its_earlier_copies`. The first fails with the gateway of 0.5.0. The second asserts the state before the conversion too.
