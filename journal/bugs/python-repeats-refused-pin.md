# The Python client repeated a refused PIN

**Found by** a model tester of the libraries, who counted the logins: five for five jobs, enough to lock a token.

**Cause.** Each key object had its own record of the refusal, and only `CKR_PIN_INCORRECT` counted as one.

**Fix.** The record belongs to the module and token, and `CKR_PIN_INVALID` and `CKR_PIN_LEN_RANGE` count too, as in the Rust client.

**Test.** The three cases of `test_all_keys_of_a_process_try_a_refused_pin_once` failed without the fix.
