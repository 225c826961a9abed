# `failover propose` accepted `--no-node`

**Found by** a model tester, by reading. The ledger would apply both key motions and reject the third, which leaves the bank without a vote.

**Cause.** The command shares its address options with `keys generate`.

**Fix.** `propose` and `submit` refuse a failover without addresses. It costs nothing.

**Test.** `failover_to_no_node_is_refused`, which fails without the fix.
