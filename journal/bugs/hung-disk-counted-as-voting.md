# A voter whose disk hung counted as voting

**Found by** a model tester of the failover, who blocked one node's log writes.

**Symptom.** The node reported `voting` and was ready. A failover drill of another bank passed its check of the quorum, and the ledger stopped.

**Cause.** The node follows the others' commits in memory, so it did not lag, although it could cast no commit vote.

**Fix.** With a sync open for 5 s, its state is `lagging` and readiness fails. A new state would have broken older clients' decoding of the status, so two counters carry the cause.

**On an idle ledger** the failover's own read made the first sync, so another model tester stopped the ledger again. A hang shows in the state only after 5 s. The check now counts a voter only
once the sync that was open after that read has ended, which can add 0.25 s to a failover and 4 s to a refusal. `failover_does_not_count_a_voter_whose_disk_hung_while_the_ledger_was_idle` failed with that taken out.

**Test.** `a_voter_whose_sync_hangs_neither_counts_nor_is_ready` failed before the fix.
