# Batches that share an id exhausted a node's memory

**Found by** a model tester of consensus and lanes, on real processes.

**Symptom.** 10,000 small batches, half with the id X and the predecessor Y and half the reverse, made a node grow by 2 GB in 4 s and abort.
An excluded member that repeated 2,400 of them cut another bank's payments to between a quarter and a thirteenth.

**Cause.** Each walk along a chain listed the successors of an id once for every entry with that id, so k entries with k successors gave k² elements.
`take_refusals`, `queue_chains` and `record_commit` of the outbox did so in memory, and the leader's `Parking::collect_successors` in time.

**Fix.** A walk either keeps a set of visited ids (the scan for orphans, the leader's cache), or moves each entry out of the index range that it reads
(release, blocking, commit). No limit on the entries of one id was needed, so conflicts are still ordered and get their receipts.

**Elsewhere.** Cancelling k requests for one batch took k² steps; the waiters are now an ordered map. The scan for orphans ran at every tick, and now runs
four times in a timeout. Block assembly already removed a key when it expanded it.

**Cost.** `predecessor_missing` can come a quarter of its timeout later.

**Test.** `batches_that_share_an_id_and_a_predecessor_are_each_refused_once` in `outbox/tests.rs`. Without the fix, 200 batches gave 10,200 refusals.
