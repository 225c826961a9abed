# A payment in flight got its entry under a wrong ledger time

**Found by** a model tester, who moved the voters' clocks 2 hours ahead while a gateway with a correct clock was paying. Payments that were signed within a second of the jump settled with the wrong time, or expired for good.

**Cause.** The [guard on ledger time](wrong-ledger-time-pays-early.md) acts at the signature, on a read. The batch carried no bound, apart from its day and its expiry, and an expiry uses up the batch id.

**Fix.** The condition `not_after_ms` is the signer's clock plus 130 s. The ledger refuses a later copy as a stale check, which leaves no entry, so the gateway reads again, and either waits or signs again.
Promise 16 had been narrowed to the signature for a while, and covers the ordering again. A fresh read for each signature would only have shortened the interval.

**The limit.** The ledger sees the same bytes at the same ledger time in two runs: the clocks are right and the batch travels for 131 s, or they are 131 s ahead and it arrives at once. So any bound also refuses every copy that travels for longer.
One file of 1.9 MB takes up to 72 s on 0.5 Mbit/s, so with a few at once, all would be refused, signed again and uploaded again without end. A batch of over 130 kB therefore gets 1 ms for each byte. It is still signed only when it is due.
A transfer that waits in the queue has no such bound either, since it may wait for a day.
On an upgraded ledger, a process signs without the bound until nodes have stated version 4 to it. Waiting for that would stop every `submit` whose own node is down and that reaches fewer than f + 1 voters.

**Tests.** The tester's run had 7 of 120 payments under the wrong time before, and none after. `payment_in_flight_gets_no_entry_while_ledger_time_is_ahead`, and `a_copy_after_its_not_after_time_gets_no_entry_and_leaves_its_id_free` for the rule.
