# Any 32 members could fill the queue for all others

**Found by** a model reviewer, and known since the queue was built. The others' queued transfers and legs then got `queue_full` for up to seven days, also if they were funded.

**Cause.** A bank can have 512 waiting transfers, and the ledger 16,384.

**Fix.** From [version 5](../rules-version-5.md) on, each member has a reserve: 16 transfers on a ledger of up to 512 members, and 1 from 4,097 on. A limit that shrinks with the free capacity was rejected: members that fill it in turn halve what is left, so 41 would do.

**Cost.** None up to 32 members. With 10,000, the others' reserves leave 6,384 for longer queues. Members can still take all capacity beyond the reserves.

**Test.** `members_that_fill_the_queue_leave_each_other_member_its_reserve`, which the reference ledger checks too. It fails with `reserves_queue_capacity` off.
