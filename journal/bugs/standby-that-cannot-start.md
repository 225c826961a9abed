# `doctor --standby` passed a configuration that cannot start

**Found by** a model tester of the operator's tools.

**How it showed.** A copied `node.toml` had a listener on the first site's address, the operator token among the client tokens, or a limit out of range. The check passed, the failover executed, and the node exited.

**Cause.** `doctor` had its own, shorter list of checks, and relied on a running node for the rest.

**Fix.** It calls the API's own checks of a start, and binds each listener's address with a free port. It also warns of an archive that cannot be written, and no longer sends the standby's token to the first site. There is no cost.

**Test.** `doctor_refuses_a_standby_whose_configuration_cannot_start` failed without the fix.
