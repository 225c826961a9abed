# One node could slow a scan of the history without bound

**Found by** the client's author, a model, and left open in client.md. It came up again after the fix for the slow follower: the index followed, but
a lookup still waited 3 s for each page of the slow node.

**Cause.** Each page was asked of the entry node first, and a valid page causes no failover, even if it has one entry or comes just before the hedge delay.

**Fix.** A reader goes on with the next voter once one page, or a node's short pages together, have taken 500 ms. Python moves on after each short page; its own
verification takes too long to judge a node by time. A page that ends an epoch is not short.

**Cost.** If every node is that slow, a scan uses them in turn.

**Tests.** `history_reader_leaves_a_node_that_serves_single_entries` and `test_a_scan_leaves_a_node_that_serves_single_entries` failed before the fix.

Python's `test_history_changes_its_node_only_after_a_short_page` fails without the change of node, without the exception for the end of an epoch, and if withdrawals do not count.
