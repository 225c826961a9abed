# A node of a local cluster could not bind its port

**Found by** CI. Once, in `submit_refuses_a_withdrawn_payment`, the second node of a new cluster refused connections for 120 s. The test printed no log, so the cause of that failure is not proven. Reading found two races that can end a node at its start.

**Causes.**

1. Before a start, the devnet checked each port by listening on it for a moment. A child that another thread spawned in that moment held a copy of the socket until its `exec`. If that took longer than the node's start, the node ended with "Address already in use". With threads that delay each `exec` by 300 ms, that happened in 1 of 200 starts. It did not in 340 starts beside undelayed spawns, nor in 1,419 repetitions of the test's own setup.
2. A cluster's ports were reserved by the process that created it, and then by the one that opened it. In between, a new cluster could take them, and `Devnet::open` then went on without a reservation. Nobody has seen this happen.

**Fix.** The probe binds but does not listen, so a surviving copy hinders no listener. `Devnet::open` joins an existing reservation, and the tests open a cluster before they stop its creator. A test whose node does not become ready now prints that node's log.

**Tests.** `a_surviving_probe_does_not_keep_a_node_off_its_port` and `a_reservation_changes_owners_without_a_gap`. Each failed without its fix.

**Cost.** None.
