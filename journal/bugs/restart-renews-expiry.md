# A restart renewed an expiry

**Found by** a model tester of the gateway. A payment from before the gateway's first read settled two days later.

**Cause.** Its expiry was computed after that read, and stayed in memory.

**Fix.** The journal alone holds expiries, and each round stores the missing ones before it scans. It also corrects an estimate that is over 250 ms off, or a
payment accepted just after a jump of ledger time would be expired at once.

**Cost.** One commit in such a round.

**Test.** `restart_keeps_the_expiry_of_a_payment_from_before_the_first_read`. It failed on the code before the fix.
