# A token that returned was not found, and a hung one blocked its replacement

**Found by** model testers of the operator's procedures, with SoftHSM.

| How it showed | Cause | Fix |
|---|---|---|
| After a rotation to another token, a short absence of that token stopped the node's vote until a restart | A module finds a returned token only when it is initialized again, and the retired key's session kept it open | A key closes its session after a probe if a key of that module that was needed more recently cannot open |
| A hung login to the old device kept the node from using the healthy new one | Process-wide locks were held across `C_Login`, `C_Initialize` and `C_Finalize` | One lock for each module, and one for each token |
| Python never signed again after an absence | It closed only its session | It initializes the module again after a failure, and all keys of that module log in again |

**First attempt.** Python finalized the module after any error, under its resolved path. A second tester showed that this broke an application with its own
session in that module. Python now uses the path as written, and leaves the module alone while such a session exists. That hid a returned token from such an application, so the key
then opens its session in a child process, which has its own instance of the module. A private copy of the library would share the state of the libraries that it loads.
A failed signature is also repeated once, since the token may have returned in the meantime.
`test_keys_sign_again_while_the_application_session_stays_open` was expected to fail before that.

**Rejected.** Closing every session whenever any token is missing lets a destroyed old token interrupt the key in force once a second.

**Limit.** A call that hangs inside a module still keeps that module from being initialized again.

**Tests.** `session_of_an_unused_key_hides_no_token_that_returns`, `hung_login_blocks_no_key_of_another_module` and python/tests/test_hsm.py failed before the fix.
