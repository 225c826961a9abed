# Without a quorum, a restarted node served no receipt

**Found by** a model tester of the clients, on real processes.

**Symptom.** With two of four nodes down and the others restarted, `lookup --allow-stale` and `receipt --position` failed, although both nodes held the entry.

**Cause.** A node refused every request about the history until a quorum had answered its recovery request.

**Fix.** A starting node serves receipts, pages and consistency proofs within its committed history, which verify by themselves. All else stays `unavailable`,
also the lookup by id: f + 1 nodes with old disks would otherwise confirm a false `not_found`. A detached node, whose tree is incomplete, still serves none.

**Cost.** None.

**Test.** `a_restarted_node_without_a_quorum_serves_the_entries_that_it_holds_and_denies_none` in `restart.rs`. It failed without the fix.
