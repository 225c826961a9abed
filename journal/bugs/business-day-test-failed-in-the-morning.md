# A test of the business day failed from 00:00 to about 10:00 UTC

**Found** by running the tests with a shifted wall clock. At 03:00 UTC, `statements_and_lookups_follow_the_business_day` got a statement that was not final.

**Cause.** The test shifted the nodes' clocks to noon, but not that of its commands. Its business day ends at 10:00 UTC, and a statement is final only if its period has ended by the local clock too.
The program was right.

**Fix.** The commands use the nodes' clock. The assertions are unchanged, and the test passes at 00:00:20 UTC.
