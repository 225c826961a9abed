# Two ways in which a gateway's backlog drains one payment at a time

Both are open, and no fix has been tried. Order and amounts stay right.

## Expired payments

**Found by** a model tester of the replica. Payments expired in flight while the bank's node was cut off, and 6 of over 800 had a result 25 s after the quorum returned.

**Cause.** `check_batch` refuses an expired batch whose predecessor is missing, so no node queues the chain.

**Proposed fix.** Let it wait like any other. Block validity would not change. Signing expired copies without a predecessor would change the order of their entries.

**Test.** `known_issue_an_expired_batch_does_not_wait_for_its_predecessor` shows the cause, and not the delay.

## A restart and a foreign retry

**Found by** a model tester of the chains. Without lanes, 600 payments took 34 s instead of about 1 s, in three of six rounds. It came with `chain_link`.

**Cause,** by reading only. Each process numbers its links anew. The node holds both copies of each payment, and places a mix of them.

**Proposed fix.** Store the link numbers in the journal. `chain_link` stays, since without it such a retry [reorders other payments](bug-submit-reorders-gateway.md).

**Test.** `known_issue_chain_links_from_before_a_restart_release_no_later_ones` shows that cause, and not the delay.
