# A backup lacked entries that its node had committed

**Found by** a model tester, who saw a commit that closes an epoch stay unsynced while the new epoch lacked a quorum. Reading showed the wider fault.

**How it showed.** An observer had committed two entries. `meridel backup` succeeded, and the restored node had none. A voter that was killed after a boundary came back in the old epoch.

**Cause.** The log kept records in memory until a sync, or until they reached 4 MiB. Only votes request a sync, so an observer could hold days of a quiet ledger there, and an idle voter its last commit.

**Why the ledger lost nothing.** A quorum has the prepared block on disk before any commit certificate exists, so it commits that block again. A commit vote or a timeout in the
next epoch follows a sync, which covers the boundary. A prepare vote does not, but a restart's answers include a signer of the closing block, so the node takes its fence again in the next epoch.

**Fix.** The store writes each record within 500 ms, and holds a shared lock on the log's directory until then. `backup` waits until that lock is free, or three more groups are written. A fixed wait of 1 s was tried first, and a model reviewer noted that a stall defeats it. A sync at the boundary alone would have left the observers, and one at every commit would double the syncs.

**Still true.** If all nodes crash within those 500 ms, committing the boundary again needs a quorum of the old epoch, and until then the nodes refuse an access key that it installs; any other bank can write a recovery order.

**Cost.** Up to two writes a second on an observer, and up to 1.5 s for each backup.

**Tests.** `a_backup_holds_every_entry_that_its_node_had_committed` and `the_commit_that_closes_an_epoch_becomes_durable_without_a_quorum`, on real nodes. Both failed without the fix.
