# A retry through `submit` delivered its own bytes

**Found by** a model tester, by reading. If the gateway's payment was pending with `deliver=true`, `submit --deliver` of an equal payment sent the command's file, although the gateway had accepted another.

**Cause.** The retry took the gateway's file only if it had none.

**Fix.** It takes that file whenever its own differs. That costs nothing.

**Test.** `retry_through_submit_delivers_the_file_that_the_gateway_has_accepted`, which fails with the program of 0.5.0.
