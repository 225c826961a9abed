# A library's payment had two value dates on an upgraded ledger

**Found by** a model's triage of the known limits. At 00:10 in Berlin, the debtor's and the creditor's statements had different days.

**Cause.** Both libraries kept the rules of genesis until the program asked for others, and so signed no `utc_offset_minutes`.

**Fix.** While it knows only rules before version 4, a client asks after a read or a receipt, once for each epoch, and every 10 s without an answer. It takes the word of its own node or of f + 1 voters.
It then creates the empty file `rules-version-4` in its state directory, for the clients that sign before they have asked anything. Signing stays offline,
so the first batch of a program without a state directory, which reads nothing before, still has no shared value date.

**Not chosen.** Assuming version 4 stops the payments of a program that is upgraded before the nodes, as the upgrade's first step demands.

A model tester found that the first version's thread pool raised for a settled batch once the main thread had returned. It now uses plain threads: `test_the_rules_version_is_fetched_after_the_main_thread_has_returned`.

**Cost.** One request of the node's status after an upgrade.

**Tests.** `test_a_receipt_makes_every_client_of_the_directory_sign_offsets_after_an_upgrade` fails without the fix, and so does `stored_clusters_start_without_repair_and_settle` for Rust.
