# A restored or emptied node accepted replaced keys

**Found by** a model reviewer, by reading. On real nodes, a restored node without peers answered the holder of a replaced access key.

**Cause.** A node takes the keys of its own epoch, and that of an old disk can be long over.

**Fix.** While it recovers, a node with a data loss mark treats its member list as unconfirmed until f + 1 connected voters without a mark state no later epoch. So does any starting node
while f + 1 voters state a later one. Meanwhile every access key gets `unavailable`, which is also the right answer to a new key, and peers' requests for history wait. Tokens work.
The end of recovery would be too late a condition: `recovery propose` must read the status of marked nodes, and an order needs those f + 1 voters anyway.

**Open.** The node must connect to somebody to learn of a replacement, and its disk is equal in a history with one and in a history without. So only outside information can
keep a replaced transport key from connecting: the runbook now has the bootstrap sections added before the first start. Without them, the replaced keys of f + 1 voters can confirm the old list.
`known_issue_an_emptied_node_connects_to_a_replaced_transport_key` shows the connection. An intact node that is cut off during a replacement likewise keeps the old key until it hears of it.

**Cost.** With fewer than f + 1 intact voters running, a marked node answers only holders of its tokens.

**Tests.** `a_restored_or_emptied_node_accepts_no_replaced_access_key` and `a_node_that_lost_data_serves_no_history_until_f_plus_1_voters_confirm_its_members` failed with the condition taken out.
