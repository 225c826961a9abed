# Data of an earlier founding with the same genesis

**Found by** a model tester of the operator's tools. The same keys have then certified two histories, which breaks the assumption on liars. docs/operations.md now says that a new ledger needs a new name.

## One restored backup made every other disk unusable

**How it showed.** One bank restored its longer backup of the earlier ledger. The three intact nodes exited, and failed at every later start, also without that peer.

**Cause.** A node logged a certified page before it compared the page with its own history, and each start replayed it.

**Fix.** It compares first, and stops without logging. The error names the peer. The node does not go on, because it cannot tell this from a real fork.

**Test.** `a_page_or_snapshot_of_another_history_stops_the_node_and_is_not_logged`.

## A snapshot of the earlier ledger replaced the real one

**How it showed.** This was first listed as a stop. A model tester then showed a loss on real processes: three of three intact nodes that were starting adopted
the snapshot of one stale node, opened a gap over their own entries, filled it from that node, and logged "the history is complete".

**Cause.** A snapshot was checked only against its certificate. Reading every path that moves the root showed two more ways in, both through pages. Each left a record that stopped every later start:

- The comparison above was skipped if a page ended before the node's own size, as a late response does. Its certificate still became the root.
- A page that extended the own entries was logged before it was executed. It executes differently if empty blocks have moved the own ledger time past its first entry.

| Option for the snapshot's proof | Result |
|---|---|
| A consistency proof from the requester's size, checked against the own root | A mismatch looks like a forged proof, so the operator would never learn of the second history. |
| An `EntryRange` at the requester's size | It needs entry 0 for an empty disk. A peer that has a gap could then serve no empty node, which it can today. |
| The peer's root at the requester's size, with a consistency proof (chosen) | It separates three cases: a bad proof is a lie, another size is a late response, and another root is a second history. It reads nothing for an empty disk. |

**Fix.** `sync/continuity.rs` makes that comparison for pages and snapshots, and an unproven response is ignored. A page must also hold a new entry or reach its certified size, and is logged only
after it has executed. The peer protocol changes.

**A regression of that fix.** A model tester restored a backup that ended inside every voter's gap. No peer could prove the prefix or send a page, so the node
never voted, which it had in 0.4.0. No proof exists there, because the hashes between the two sizes are lost.

| Option | Result |
|---|---|
| Accept an unproven snapshot if the node has a data loss mark | A stale node can cause that mark on intact nodes, and could then withhold the proof. |
| Accept it once f + 1 voters say that they have a gap | Their word says nothing about the history of the one snapshot that is adopted. |
| f + 1 voters prove the same root at a later size, the *anchor* (chosen) | One of them is correct. It costs f + 1 snapshots, in this case only. |

The node then opens a gap after its own entries, which stay. The first range that fills a gap is now compared with them, so a foreign backup stops its node and is never joined to the real history.

**Limits.** A node with an empty disk follows whichever history it gets first. A stale node's timeouts still carry no root, and can mark intact nodes as having lost data.

**Tests.** `other_histories.rs` in the simulator's scenarios. With the checks removed, each of its first five tests failed.

## A follower did not notice that its index was deleted

It failed before each flush, and only a flush read the directory again. It now does so after every error. `follower_rebuilds_a_deleted_index_of_another_history` failed without the fix.

## An old index segment among new ones

See [its own entry](index-of-two-foundings.md).
