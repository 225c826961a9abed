# Motions during a halt made a node refuse batches

**Found by** a model tester of consensus and membership, on real processes.

**Symptom.** After a few motions in a halt, a node that held one batch answered the next with `overloaded`.

**Cause.** The clock on which a batch's wait is measured advanced with every committed entry, by up to 100 ms.

**Fix.** It advances only with a commit that has a batch. The outbox's other timers already restart throughout a halt. There is no cost.

**Test.** `motions_during_a_halt_do_not_make_a_node_refuse_batches` in `halt.rs`. Without the fix the second batch got `overloaded`.
