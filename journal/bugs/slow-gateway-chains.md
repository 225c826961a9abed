# Two ways in which a gateway's backlog drained one payment at a time

Order and amounts stayed right.

## Expired payments

**Found by** a model tester of the replica. Payments expired in flight while the bank's node was cut off, and 6 of over 800 had a result 25 s after the quorum returned.

**Cause.** `check_batch` refused an expired batch whose predecessor was missing, so no node queued the chain.

**Fix.** It waits like any other, and the node refuses it if the predecessor does not arrive. Block validity is unchanged. Signing expired copies without a predecessor would change the order of their entries.

**Cost.** An expired batch without its predecessor gets `predecessor_missing` after about two view timeouts instead of at once.

**Test.** `an_expired_chain_commits_together_and_its_orphan_is_refused` failed before the fix. It also takes over the refusal that a test of the ledger asserted.
The tester's script left 830 payments pending before the fix, and none in two runs after it.

## A restart and a foreign retry

**Found by** a model tester of the chains. Without lanes, 600 payments took 34 s instead of about 1 s, in three of six rounds. It came with `chain_link`.

**Cause.** Each process numbers its links anew, so a node holds two chains of the same payments, of which one can commit. The outbox knew predecessors only by id.
Each valid link therefore released the older, stale chain, which filled the window, and each removal of a stale link blocked the valid chain.

**Fix.** A batch with `min_previous` is released and blocked only by the copy with that number. If another copy commits, the ledger checks the batch before it is queued.

**Not chosen.** Link numbers in the journal would repeat after a restore, and would not help with two journals.

**Cost.** A sender whose `min_previous` is below its predecessor's number gets one link for each commit. The gateway always names that number.

**Test.** `a_stale_copy_of_a_chain_does_not_slow_the_valid_one` failed before the fix. Its simulated times for 600 links behind a stale chain:

| Origin | Before | After | Without the stale chain |
|---|---|---|---|
| With lanes | 19 ms | 19 ms | 14 ms |
| Without lanes | 34 s | 25 ms | 24 ms |
| An excluded bank, with lanes | over 60 s | 75 ms | 53 ms |

On real processes, the tester's script failed in one of three runs before the fix. After it, each of 18 rounds took under 1 s.
