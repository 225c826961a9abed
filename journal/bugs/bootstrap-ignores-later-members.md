# A node with an empty disk ignored voters that genesis lacks

**Found by** a model tester of the operator's tools.

**How it showed.** Three of four founders had been replaced and had stopped their nodes. The fourth lost its disk, appended the output of `members --bootstrap`, and stayed `recovering` without a connection.

**Cause.** The network and the replica knew only the members of the node's own epoch. A section for any other bank had no effect.

**Fix.** A section with an address and a bootstrap key connects its bank while the node is behind that key's epoch. The replica treats it like a member without a vote, from which it takes only certified data. There is no cost.

**Test.** `a_lost_disk_is_repaired_by_voters_that_genesis_lacks` failed without the fix: the node was still in epoch 0 after 120 s.
