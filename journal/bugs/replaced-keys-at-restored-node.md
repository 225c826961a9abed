# A restored or emptied node accepted replaced keys

**Found by** a model reviewer, by reading. On real nodes, a restored node without peers answered the holder of a replaced access key.

**Cause.** A node takes the keys of its own epoch, and that of an old disk can be long over.

**Fix.** While it recovers, a node with a data loss mark treats its member list as unconfirmed until f + 1 connected voters without a mark state no later epoch. So does any starting node
while f + 1 voters state a later one. Meanwhile every access key gets `unavailable`, which is also the right answer to a new key, and peers' requests for history wait. Tokens work.
The end of recovery would be too late a condition: `recovery propose` must read the status of marked nodes, and an order needs those f + 1 voters anyway.

**No node can avoid the connection by itself.** Take two runs in which a node starts with the same old disk, keys and configuration, and reaches only the holders of the transport keys that it knows.
In the first, no key was replaced, and those are honest voters. In the second, the keys were replaced after the disk was copied, and their holders send what the honest voters send in the first: certified history up to
that point, and answers that only the transport key authenticates. The node's input is the same, so it connects in both or in neither, and guarantee 12 requires the first.

| Tried on paper | Why it fails |
|---|---|
| A signature of the voting key in the handshake | A failover or a break-in replaces both keys, so the same two runs exist. An observer or a voter without its HSM could not connect. |
| A recent certificate before a peer is trusted | With more than f lost disks or after a long outage nobody has one, so recovery could not begin. |
| A record of the members outside the data directory | It is lost or restored with the host. |
| No start after a loss without bootstrap sections | A damaged log would stop a node until an operator acts, and a node cannot tell a file system snapshot from its disk. |

`known_issue_an_emptied_node_connects_to_a_replaced_transport_key` shows the connection. Without outside information, the replaced keys of f + 1 voters can confirm the old list. An intact node that is cut off during a replacement
likewise keeps the old key until it hears of it.

**The documented restore supplies that information.** It had three gaps. The runbook added the bootstrap sections only if the operator knew of a replacement, and the steps in the operations guide not at all. Both now always do, and `restore` says so.
The sections also covered only voters, so the replaced key of an excluded bank still connected, and counted as a voter of the old epoch. They now cover every member.
`bootstrap_sections_keep_out_the_replaced_transport_keys_of_voters_and_observers` failed without that.
A model tester then showed that the command printed its stored, outdated list if it reached no node. It now fails unless a node proves members that are at most one epoch older.
`no_bootstrap_sections_are_printed_unless_a_node_confirms_the_stored_members` failed without that.

**Cost.** With fewer than f + 1 intact voters running, a marked node answers only holders of its tokens.

**Tests.** `a_restored_or_emptied_node_accepts_no_replaced_access_key` and `a_node_that_lost_data_serves_no_history_until_f_plus_1_voters_confirm_its_members` failed with the condition taken out.
