# Excluded members made a client report a settled batch as cancelled

**Found by** a model tester. Two excluded members passed a batch on and answered `cancelled`. A new Python client raised the final `BatchCancelledError`, and the batch settled.

**Cause.** The one final refusal counted f + 1 voters of the newest epoch that the client knew, which is genesis at a start. Safety also allows n - 2f - 1 liars, not only f.

**Fix.** Both clients need n - 2f refusals, and then a fresh read that shows the same epoch. In a later one they ask again, and without a read the result is unknown.
A proof from the history would need no count, but the ledger does not store where a cancellation is, and it can be 400 days old.

**Cost.** A cancelled batch takes n - 2f requests and a read. Other batches pay nothing.

**Tests.** `only_the_refusals_of_enough_current_voters_make_a_cancellation_final` and `test_cancelled_is_final_only_from_enough_voters_of_a_fresh_read` failed before the fix.
