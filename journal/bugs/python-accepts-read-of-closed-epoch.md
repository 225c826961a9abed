# Python accepted a read of a closed epoch

**Found by** a model tester of the clients. Nodes with the keys and data of epoch 0 gave a stale balance to a new process whose state directory held epoch 1. The command refused it.

**Cause.** Only the epochs in memory counted. Python also stored an epoch only with a member list, which a client with its own `nodes` never fetches.

**Fix.** As in Rust: each read starts from the newest stored epoch, whose checkpoint is verified by its hash, and each verified epoch is stored. A damaged checkpoint prevents a start,
and lowers nothing in a running client.

**Cost.** One small file is read for each read, and hashed when it has changed.

**Test.** `test_a_read_from_before_the_stored_epoch_is_refused` fails without the fix.
