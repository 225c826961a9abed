# Another bank's files stopped a gateway without a node

**Found by** a model tester. After 250 files of 10,000 rows of one bank, the gateway of a member without a node did not pay for minutes.

**Cause.** Before it signs, a gateway must know every entry of its own bank up to a fresh read. A leaf is the hash of a whole entry, so only the entry itself proved that it was another bank's. A node gives another member 2.5 MB/s.

**Fix.** Version 5 of the rules certifies a hash chain over the positions of each member's entries. The gateway gets those positions from a node, checks them against the chain, and downloads only their entries. [entry-chains.md](../entry-chains.md) has the options, the cost and what is left.

**Tests.** `gateway_downloads_only_its_own_entries_before_it_pays` fails without the fix. `lying_node_can_hide_no_entry` has 15 lies, and the ledger's random histories compare each chain with the entries after every block.
