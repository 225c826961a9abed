# Python calls of many threads exceeded their timeout

**Found by** a model tester, as a lead. With 120 threads, a timeout of 2 s and three of seven nodes down, the longest call took 7.0 and 9.7 s in two runs on a busy machine.

**Cause.** Each call read `members.bin` under the client's lock, before its timeout began. Every system call of the holder waited for the interpreter lock, so the threads queued for up to 7.7 s.

**Fix.** A call that finds the lock taken uses the list that the client has. The longest call then took 3.1 s in one run; the rest is the wait for the interpreter.

**Cost.** The queue also limited the load: in that run, 8 of 663 calls to a healthy cluster timed out, and none before.

**Test.** `test_no_call_waits_while_another_thread_uses_the_member_file`.
