# Withdrawals nearly stopped a gateway beside a cut-off node

**Found by** a model tester of the history. With a withdrawal every 3 s, 1 to 10 of 100 payments a second settled.

**Cause.** A withdrawal, like midnight, makes every batch in flight stale. A batch that follows another goes only to the nodes that have its predecessor, so it got f + 1 refusals only as the head of the chain,
after a hedge delay at the node that never answers. So the chain was signed again one payment at a time.

**Fix.** A stale refusal cancels the attempts of the payment's successors, which cannot be ordered before it anyway, and they are signed again together. A reset of time cancels all of them.
In the tester's run the backlog then stayed under 10 payments, against 1,760 to 2,500.

**Cost.** A successor whose check was still valid is signed once more.

**Test.** `revoked_chain_is_signed_again_as_a_whole_beside_a_cut_off_node` fails without the fix, unless the machine is so slow that the chain is ordered before the withdrawal.
`stale_check_aborts_only_the_attempts_of_successors` has no timing, and fails without it.
