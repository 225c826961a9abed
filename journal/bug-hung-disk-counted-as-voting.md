# A voter whose disk hung counted as voting

**Found by** a model tester of the failover, who blocked one node's log writes.

**Symptom.** The node reported `voting` and was ready. A failover drill of another bank passed its check of the quorum, and the ledger stopped.

**Cause.** The node follows the others' commits in memory, so it did not lag, although it could cast no commit vote.

**Fix.** With a sync open for 5 s, its state is `lagging` and readiness fails. A new state would have broken older clients' decoding of the status, so two counters carry the cause.

**Still true.** A hang shows only 5 s after the first sync that meets it, and an idle ledger makes none.

**Test.** `a_voter_whose_sync_hangs_neither_counts_nor_is_ready` failed before the fix.
