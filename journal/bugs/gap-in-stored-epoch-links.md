# Processes that share a state directory left a gap in its epoch links

**Found by** a model tester of the core, by reading. The next process lacked the links after the gap until it had asked a node.

**Cause.** A process behind a lagging node replaced a stored page by a shorter one, if its links had other signers. Its next page also began inside a stored one, and a reader looked only for a page that starts where the last ends.

**Fix.** A page never shrinks, and a reader takes any page that covers the next epoch.

**Test.** `a_process_behind_a_lagging_node_leaves_no_gap_in_the_stored_links` failed before the fix.
