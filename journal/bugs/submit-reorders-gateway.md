# A retry through `submit` reordered the gateway's payments

**Found by** a model tester of the history. Of three accepted payments the second was retried, and it and the third passed the first.

**Cause.** `submit` signs without a predecessor, and the third named only the second.

**Fix.** `submit` exits 5 while the gateway would sign an earlier payment of that priority. Always deferring to the gateway would leave no way to pay while it
is down.

A retry through a library or another journal still released the payments behind it, since any entry with the id satisfies `predecessor`. Six such retries let 30 of
60 payments pass the first. Batches in flight together now carry a `chain_link`, and the ledger keeps each chain's last number. A successor of a foreign copy is
refused, and the gateway signs it again with the right predecessor. Naming two predecessors would fail after two retries. The journal's sequence numbers would let
an old link satisfy a released held payment, so each process counts from a random number.

**What cannot be fixed.** The retried payment itself can still pass. In one run, a gateway that reaches no node accepts A and B, as it must, and stays cut off. In another, it has accepted only B.
A library on another host then sends B. No message from the gateway has reached that host or a node, so both runs are the same to them. In the second, B must settle, since progress may not depend on a gateway.
So it settles in the first, before A. Only an answer to A that waits for the ledger, or a ledger that refuses the bank's other clients, would separate the runs.
`known_issue_a_retry_through_a_library_passes_an_earlier_payment` is the first.

**Cost.** A retry through `submit` must be repeated. A link adds up to 18 bytes to a batch, and verifiers before 0.4.0 cannot read it. After a foreign copy, or a restart with
batches in flight, a successor may need a second attempt.

**Tests.** `submit_keeps_the_order_of_the_gateway`, `retry_through_a_library_releases_no_later_payment`, `payments_keep_their_order_around_retries_through_a_library`. Each failed on
the code before its fix. The rule has `a_chain_link_must_follow_the_last_link_of_its_own_chain`.
