# A registered bank whose disk hung stayed ready

**Found by** a model tester of the operator's tools, on real nodes. `motion inspect` gave no warning of its admission, after which it could not vote.

**Cause.** The [check for a hung disk](hung-disk-counted-as-voting.md) timed only requested syncs, and a member without a vote requests none.

**Fix.** The store also tells the age of its log's write in progress. A hang shows 5 s after the next record, so not on a ledger that commits nothing.

**Test.** `a_registered_bank_whose_disk_hangs_is_not_ready` failed without the fix.

A hang of the history's writer alone is not timed. By reading, the node then still votes on a durable log, so readiness is true. At 128 MiB of queued writes its loop blocks, and both probes fail.
