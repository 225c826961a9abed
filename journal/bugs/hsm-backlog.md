# A backlog made a healthy HSM look unavailable

**Found by** a model tester. At 25 ms for a signature, about 470 of 1,500 payments settled, and then almost none.

**Cause.** Up to 1,024 attempts queued at the device, and their timeout included that wait. Their retries lost the chain's order.

**Fix.** The round signs one payment at a time, in order, and ends after a second, so that urgent payments come next. A mutex around the key would have left a
thousand payments recorded as signed. In the tester's script all 1,500 now settle without an outage.

**Cost.** One read of the ledger for each second of signing.

**Test.** `backlog_does_not_time_out_a_slow_hsm`. It failed on the code before the fix.
