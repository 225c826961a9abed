# The gateway gave final answers from an old index

**Found by** two model testers. After a restore it confirmed the withdrawal of a settled payment, and answered a settled correction with DU01. A first site that
was cut off confirmed a withdrawal that the second site paid.

**Cause.** A request waited 2 s for the history, and then went on as if it had been read.

**Fix.** A confirmed withdrawal, a 409 and a 403 need a fresh read, the index up to it, and the bank's current key. Otherwise the answer is 503. That alone
would sign the payment in the first round after an outage, so `DELETE` first records a request, which stops it, and a later round confirms it.

The same mistake was in the choice of a generated id, in the answer to an invalid message, and in treating a signature as dead while ledger time was unknown.
Two older tests expected a 409 with no node running, and now expect 503 first.

**Cost.** Those answers are unavailable in an outage. Together, the fixes of the gateway raised its processor time for each payment under load by 2 to 7% (debug
build, three alternating runs).

**Tests.** `restored_gateway_gives_no_final_answer_without_the_history`, `withdrawal_in_an_outage_stops_the_payment_and_is_confirmed_afterwards`. Each failed on
the code before the fix.
