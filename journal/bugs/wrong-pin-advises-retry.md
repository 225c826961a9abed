# A wrong PIN was answered with the advice to try again

**Found by** a model tester. Each run of `submit` is another failed login, and a token locks after a few.

**Cause.** Every failure to sign is an unknown result, with one advice.

**Fix.** The error says to correct the PIN first. The exit code stays 5, because an earlier attempt may have sent the batch.

**Cost.** None.

**Test.** `submit_with_a_wrong_pin_advises_to_correct_it`. It failed on the code before the fix.
