# A running client accepted a read of an epoch that its state directory had closed

**Found by** a model tester of the clients, with the keys of an old quorum. A gateway returned a balance of epoch 0 after a command had stored epoch 1.

**Cause.** A verifier read the checkpoint only when it was created.

**Fix.** Each fresh read first compares the epoch in the checkpoint with its own.

**Cost.** One read of a small file for each fresh read, off the runtime's threads.

**Test.** The running client in `read_of_a_closed_epoch_is_refused_after_a_restart`, which fails without the fix.
