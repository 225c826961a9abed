# Two spellings of a numeric id both settled

**Found by** a model tester. The gateway's batch `0042` was in the network while `meridel submit` settled its correction as `42`, and both were paid. In the same way a queued payment settled under its other spelling after its cancellation.

**Cause.** The journals compare normalized ids, and the ledger exact ones. So nothing made a history check stale that lacked the other spelling.

**Fix.** [Version 5](../rules-version-5.md) refuses such a check. Each spelling writes a record to the duplicate table, which ends with its day.

**Cost.** A record for each batch with a numeric id, and one more lookup if it is checked. At the upgrade, such batches in flight are checked and signed again.

**Test.** `crates/ledger/tests/spellings.rs`, and `a_history_check_covers_other_spellings_from_version_5` for the reference. With `checks_id_spellings` off, three of the five ledger tests fail; the other two cover what must still pass.
