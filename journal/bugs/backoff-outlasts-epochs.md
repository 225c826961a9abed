# Short epochs kept the backoff of an outage

**Found by** seed 87895 at 766001fb, and by registering 5,000 members with 31 voters, which took 2,536 epochs for 4,728 motions.

**Cause.** A backoff fell only in a view of two timeouts or at the end of a view, and a run of failed views ended only there. A series of short epochs has neither.
After an outage each faulty first leader thus cost up to 4.4 s. After any failed view, a block of 31 voters took one motion, in every later epoch.

**Fix.** A closing block that commits within half a timeout halves both backoffs. It also ends the run of failed views, unless the last view ended less than 2 s ago, so a backlog of motions on slow links cannot cost a view in each epoch.
With the commit timer's part alone, `campaign --plan-seed 87895` had no failure in 1,000 runs, against 10.

**Test.** `short_epochs_end_the_backoff_and_the_small_blocks_of_an_outage`, which failed without the fix.
