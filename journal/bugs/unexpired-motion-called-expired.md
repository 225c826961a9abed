# An unexpired motion was told that ledger time had passed its expiry

**Found by** a model tester, past 65,536 records of motions, with a motion that expired 7 days later.

**Cause.** The API's search for an earlier copy had one message for no result. Version 5 of the rules also deletes unexpired records, and a reset of time has the same effect.

**Fix.** If ledger time has not passed the expiry, the message says that it must be later, and why. It costs nothing.

**Test.** `an_unexpired_motion_is_told_to_expire_later`. It tests a function that the fix added, so it was not run without it; the tester's script showed the old message.
