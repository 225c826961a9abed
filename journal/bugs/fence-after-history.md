# A fenced gateway acted as the active one while it read the history

**Found by** two model testers. For as long as the scan took, a standby was healthy, accepted payments and confirmed withdrawals.

**Cause.** The key was compared after the scan, and the gateway started as unfenced.

**Fix.** Each read compares the key, and reads go on during a long scan. `/healthz` fails until a round has ended. A new payment waits for the first read during
the first 5 s; starting as fenced would refuse payments throughout an outage. A retry at a fenced gateway ends no suspension.

**Cost.** Up to 5 s of waiting after a start in an outage.

**Test.** `standby_is_fenced_before_it_has_read_the_history`. It failed on the code before the fix.
