# A cancelled message without an id was paid under another generated id

**Found by** a model tester. A message that was cancelled under its second generated id took the first one after a restore, without its terms, or with `atomic=true`, and settled.

**Cause.** Only a table of the journal, keyed by a hash with those parameters, knew that the first id was skipped.

**Fix.** The id is found from the transfers, at the admission and again at the first check. The table is deleted. See [the decision](../payment-identity.md).

**Cost.** A message without an id searches the index for its UETRs twice more.

**Tests.** `cancelled_message_keeps_its_second_generated_id_in_every_journal` and `check_finds_the_cancellation_under_another_generated_id`. Each fails with the gateway of 0.5.0.
