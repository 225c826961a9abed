# The first motion after many had expired stopped the ledger

**Found by** a model tester. With 40,000 expired motions, as after registering 10,000 members, the next motion outlasted every view, and none passed again.

**Cause.** Each deletion searched all records for the oldest, on the ordering thread. The records also had no bound: each block with a motion copied and hashed all, each status sorted them, and 300,000 exceeded the size of a snapshot.

**Fix.** One sort by expiry and digest, which deletes the same records, so old entries replay unchanged. [Version 5](../rules-version-5.md) keeps at most 65,536. A status selects the newest without a sort.

**Cost.** Past 65,536 unexpired motions, one that expires before the dropped ones is refused, and needs a later expiry.

**Test.** `one_motion_deletes_many_expired_records_by_expiry_and_then_by_digest`, which fails with the old loop, and `the_records_are_bounded_and_no_motion_executes_again`, which fails with `separates_own_motions` off.
