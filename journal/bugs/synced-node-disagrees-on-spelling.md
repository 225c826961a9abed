# A node that had synced gave another verdict on a spelling

**Found by** a model tester, before version 5 of the rules was released. `42` settled on day 0, a conflict extended its record on day 4, and a node synced from a snapshot on day 8.
A batch `042` whose history check lay between the two entries then settled on the other nodes, and stopped that one at every start. With two such nodes of four, it got no result.

**Cause.** To save a record, the rule read the position of a canonical spelling from the id's own record. A conflict keeps that position only if the table has the earlier record,
and a table that is derived from the duplicate window has the conflict's position instead.

| Option | Verdict |
|---|---|
| Keep the position of the day's first entry in the state, and ignore earlier ones | No more records, but more state to hash, and validity would still read a field that differs between nodes |
| Let a conflict write its own position | A retry needs the first position for its receipt, and tables of 0.5.0 hold that |
| **Every spelling writes the record that ends with its day** | Chosen. That record depends on its entry alone, and the reference ledger already had this rule |

**Fix.** docs/ledger.md now lists the facts of the table on which validity may depend. The other lookups were compared with that list: transaction ids use records of the same kind,
and predecessors, withdrawals and late refusals only ask whether an id is taken.

**Cost.** Two hashes and 47 bytes for a day, for each batch with a canonical numeric id. Another spelling needs one lookup less.

**Tests.** `synced_nodes_agree_on_a_spelling_whose_conflicts_outlast_the_window` in the simulator, with mutant 62.
`crates/ledger/tests/derived_tables.rs` executes random batches, retries and resets of time with a whole table and with one that it derives from the window. Both fail with the old lookup.
