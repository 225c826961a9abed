# A fork of a threaded Python process hung in its first call

**Found by** a model tester of the libraries: 32 of 100 forks hung, and none without threads.

**Cause.** The fork inherited the client's locks, and the permits of its failover window, but not the threads that held them. Only the locks for TLS and the HSM had handlers.

**Fix.** A fork gets new locks, latency estimates and a new window for each client.

**Test.** `test_forked_process_inherits_no_lock_or_permit` failed without the fix.

**Over TLS** another model tester still saw 20 of 1,291 forks hang, all inside OpenSSL, probably on a lock that a parent's thread had held. Python cannot reset those, and any other library's thread can hold one.
Making a fork wait for every connection was not tried: it could wait for a whole timeout. The README of the client names the limit. Only a race shows the hang, so
`test_known_issue_a_fork_does_not_wait_for_a_tls_call` shows its precondition: a fork while another thread is in a handshake.
