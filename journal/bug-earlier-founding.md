# Data of an earlier founding with the same genesis

**Found by** a model tester of the operator's tools. The same keys have then certified two histories, which breaks the assumption on liars. docs/operations.md now says that a new ledger needs a new name.

## One restored backup made every other disk unusable

**How it showed.** One bank restored its longer backup of the earlier ledger. The three intact nodes exited, and failed at every later start, also without that peer.

**Cause.** A node logged a certified page before it compared the page with its own history, and each start replayed it.

**Fix.** It compares first, and stops without logging. The error names the peer. The node does not go on, because it cannot tell this from a real fork.
A snapshot cannot be compared, so a node that is starting can still adopt one of a much longer earlier ledger.

**Test.** `a_page_of_an_earlier_founding_is_not_logged` failed without the fix.

## A follower did not notice that its index was deleted

It failed before each flush, and only a flush read the directory again. It now does so after every error. `follower_rebuilds_a_deleted_index_of_another_history` failed without the fix.

## Open: an old index segment among new ones

**How it showed.** A saved index was copied into the new one. A fresh lookup of a settled batch was empty and complete, and the feed and a statement had the old credits.

**Cause.** Segments are chained by position, and only the last one's root is compared with the ledger.

**Why it is open.** Neighbours can overlap, and a segment holds only its final frontier, so no local comparison exists. A consistency proof from a node would have to precede each use and each merge of a segment,
which makes both depend on the network. A secret of the directory in each checksum would invalidate the indexes of earlier releases. Neither was tried.

**Test.** `known_issue_a_segment_of_an_earlier_founding_hides_entries`.
