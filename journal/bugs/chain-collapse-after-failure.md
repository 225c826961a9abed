# A gateway did not recover from an allowance refusal

**Found by** a model tester. With voters 30 ms apart and 100 payments a second, an allowance that was used up for 8 s left 830 payments pending. 40 s after it was raised, there were 3,800.
After a halt of the same length, the backlog drained in 0.3 s.

**Cause.** After a failure, each payment of a chain waited on its own timer, of up to 10 s. A successor that woke before its predecessor got `predecessor_missing`, which was another failure
and a longer wait. A new payment joined behind a waiting one, and failed too. Only a stale check restarted a chain as a whole.

**Fix.** Every failure takes that path. The first failed payment of a chain keeps its timer, and cancels the attempts and timers of its successors. None of them is sent until it is sent again
or has its result. A new payment is still checked at once, so a refusal or a hold is not delayed, and then waits in the chain. Its report names the failed payment and the cause.

| Option | Why not |
|---|---|
| Wake every successor when the head has its result | New payments would still fail while the head waits, and one failure in the middle would start the collapse again. |
| Check no payment during the wait | A duplicate would get its 409 up to 10 s late. |
| A shorter timer | It only moves the rate at which the collapse starts, and signs more in an outage. |

**Cost.** One failure sends all its successors again, which are at most 1,024.

**Tests.** `chain_is_sent_again_as_a_whole_after_any_failure` and `payments_behind_a_refused_one_wait_for_it_and_are_sent_with_it`.
