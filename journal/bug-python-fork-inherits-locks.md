# A fork of a threaded Python process hung in its first call

**Found by** a model tester of the libraries: 32 of 100 forks hung, and none without threads.

**Cause.** The fork inherited the client's locks, and the permits of its failover window, but not the threads that held them. Only the locks for TLS and the HSM had handlers.

**Fix.** A fork gets new locks, latency estimates and a new window for each client.

**Test.** `test_forked_process_inherits_no_lock_or_permit` failed without the fix.
