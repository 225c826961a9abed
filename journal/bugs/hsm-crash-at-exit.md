# A command with an HSM key crashed after its work was done

**Found by** repeating the command line's tests on a loaded machine. `motion approve` printed its result and then failed without a message. The kernel logged a segmentation fault of the thread `hsm`.

**Cause.** The process ran the module's exit handlers, which freed what the key's thread still used. A settled `submit` could thus end with a signal instead of 0. The thread can be there in two ways:
a key waits only one second for its session to close, and after that close the thread still runs OpenSSL's thread-local destructors.

**Failed attempt.** The first fix skipped the exit handlers only while a session was open. A model tester of that fix found the second way: once in 5,191 runs, and in 161 of 193 with added delays. Its signature was that of the original crash.

**Fix.** Once it has used an HSM, `meridel` flushes its output and ends without exit handlers. Joining the thread would let a module that hangs keep the process alive.

**What stays.** The Rust library does not decide how its program ends. Such a program can do the same with `meridel_keystore::has_used_hsm`.

**Test.** `exit_handler_of_a_module_changes_no_exit_code` uses a module that aborts in its exit handler, with and without a session that never closes. It failed without a fix, and with the first one.

**Cost.** A module's exit handlers no longer run. Its sessions are still closed, and it is finalized.
