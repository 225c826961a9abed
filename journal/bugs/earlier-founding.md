# Data of an earlier founding with the same genesis

**Found by** a model tester of the operator's tools. The same keys have then certified two histories, which breaks the assumption on liars. docs/operations.md now says that a new ledger needs a new name.

## One restored backup made every other disk unusable

**How it showed.** One bank restored its longer backup of the earlier ledger. The three intact nodes exited, and failed at every later start, also without that peer.

**Cause.** A node logged a certified page before it compared the page with its own history, and each start replayed it.

**Fix.** It compares first, and stops without logging. The error names the peer. The node does not go on, because it cannot tell this from a real fork.

**Open.** A node that is starting can adopt a snapshot of a much longer earlier ledger, as a model tester of this fix showed. The ledger then stays stopped without that peer too.
A snapshot carries no proof that it extends the node's history, and adding one changes the peer protocol and needs reads of old entries. That was not tried.
`known_issue_a_starting_node_adopts_a_snapshot_of_an_earlier_founding` shows it.

**Test.** `a_page_of_an_earlier_founding_is_not_logged` failed without the fix.

## A follower did not notice that its index was deleted

It failed before each flush, and only a flush read the directory again. It now does so after every error. `follower_rebuilds_a_deleted_index_of_another_history` failed without the fix.

## An old index segment among new ones

See [its own entry](index-of-two-foundings.md).
