# The recovery from lost disks needed the quorum that was lost

**Found by** two model testers of the operator's tools, who followed the runbook on real nodes.

**Symptom.** After a rotation of transport keys, the ledger stayed stopped: `members --bootstrap` failed, and a bank that had lost its state directory could not reach its own node.
After an admission, `recovery propose` never asked the new voters, so it cleared more marks than needed, or refused.

**Cause.** A client learned the member list only by a fresh read, which passes through a new block.

**Fix.** The list need not be fresh. A node now proves it by its newest commit certificate, also while it recovers (`get_member_proof`). The commands ask every node that they know, and
adopt the newest list that verifies. An epoch's first state has no certificate, so a node keeps the proof of the closing state.

An unverified list would have been simpler, but one liar could then name its own keys for all nodes, and forge the answers to a recovering voter. The stored list alone is
not enough: it is lost with the disk, or older than the last admission.

**Still true.** A client whose known keys or addresses are all outdated reaches no node. The runbook has it copy `members.bin` from a trusted bank.

**Tests.** `recovery_needs_no_quorum_to_find_the_nodes_after_a_rotation_of_transport_keys` failed before the fix. `a_node_proves_the_members_without_a_quorum` covers the epoch without a commit, and false lists.
