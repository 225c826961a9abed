# A held copy settled after the withdrawal or cancellation of its payment

**Found by** a model tester. `DELETE` answered 200, or `queue cancel` exited 0, and the same payment, held under a new id, was then paid. The documents told the bank to withdraw the copy first. By reading, an unchecked copy of a leg without its terms was paid outright once the leg had ended, and so was a signed copy of another journal.

**Cause.** A withdrawal ended one sequence number, and a cancellation one position.

**Fix.** The check ends each copy that was accepted before that entry. Every cancellation also revokes the checks that precede its batch. One through a journal names the batch for the libraries, whose copy with another spelling the randomized test then found to settle. See [the decision](../payment-identity.md).

**Cost.** One entry for each copy, and one lookup in each check. To pay such a copy, the bank must send it under a new id.

**Tests.** `withdrawal_ends_the_copies_before_it_and_no_other_message`, `cancellation_by_any_client_ends_the_copies_before_it`, `cancellation_stops_the_copy_of_a_library_under_another_spelling`, `cancellation_ends_the_copy_for_which_submit_has_waited`, `cancellation_by_a_library_revokes_a_signed_copy`, `unchecked_copy_of_a_leg_is_not_paid_outright` and `cancellation_revokes_a_signed_copy_of_another_journal`. Each fails with the gateway of 0.5.0.

**A gap in the first version,** found by a model tester of the fix. `meridel submit` answered DS02 for a copy that had waited, but only its journal's record of that wait remembered it. The same file was then paid at the gateway,
with `--atomic`, without a leg's terms, or after a restore. Now `submit` publishes the withdrawal as the gateway does, and exits 5 until the ledger has it. The wait is recorded for each form of the message,
and the gateway looks for one once `submit` has waited on its journal, which costs each payment one more lookup. `copy_for_which_submit_has_waited_stays_withdrawn_by_every_route` fails without that.
