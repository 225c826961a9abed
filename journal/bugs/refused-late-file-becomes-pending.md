# The retry of a refused late file became pending

**Found by** a model tester of the gateway. With the HSM down, a file that had got 422 got 202.

**Cause.** A refused message is checked again, and each check signed the record of the refusal again. On a later day that record had other content, so it also took an entry, and waited in a halt.

**Fix.** A record in the journal's index suffices. The ledger remembers it for days beyond the date window, so it is live whenever a reset reopens that.

**Cost.** One lookup for each late file.

**Tests.** `late_file_is_refused_without_the_hsm` and `recorded_refusal_is_repeated_in_a_halt` fail without the fix.
