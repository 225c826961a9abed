# `DELETE` left a waiting correction in the queue

**Found by** a model tester, with a restored journal. No release had the bug.

**Cause.** If the journal's payment was withdrawn, `DELETE` answered 409 without looking at the queue, although 409 means that nothing waits. A correction under that id from another client, or from after the backup, went on waiting.
The journal's own correction was cancelled, because it had replaced the withdrawn payment.

**Fix.** The special case is deleted. `DELETE` cancels what waits under the id, whoever has sent it.

**Test.** `delete_cancels_the_waiting_correction_of_a_withdrawn_payment_from_another_client`.
