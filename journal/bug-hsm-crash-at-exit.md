# A command with an HSM key crashed after its work was done

**Found by** repeating the command line's tests on a loaded machine. `motion approve` printed its result and then failed without a message. The kernel logged a segmentation fault of the thread `hsm`.

**Cause.** A key waits one second for its session to close, so that a device that hangs cannot keep a process alive. After that the process ran the module's exit handlers, which freed what that thread still used. A settled `submit` could thus end with a signal instead of 0.

**Fix.** If such a thread remains, `meridel` flushes its output and ends without exit handlers. A longer wait would only have made the crash rarer.

**What stays.** The Rust library does not decide how its program ends. Such a program can do the same with `meridel_keystore::is_hsm_in_use`.

**Test.** `session_that_does_not_close_changes_no_exit_code` uses a module that never closes a session, and aborts in its exit handler. It failed without the fix.

**Cost.** None.
