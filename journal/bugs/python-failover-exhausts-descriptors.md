# Python's failover exhausted the process's file descriptors

**Found by** a model tester of the clients, with 64 threads and an own node whose host drops every SYN.

**Cause.** A call could not cancel a blocking `connect`, which kept its socket and thread for 30 s after another node had answered.

**Fix.** The connect does not block, and looks for the cancellation every 50 ms. `shutdown` from another thread was not chosen: it races with the start of the connect, and not every system wakes it.
A lookup of a name still cannot be cancelled.

**Cost.** One selector for each connect, not measured.

**Test.** `test_an_answered_call_closes_its_connects_to_silent_nodes` fails without the fix.
