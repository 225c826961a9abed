# `doctor` passed a port that the service cannot bind

**Found by** a model tester of the operator's tools. A standby with a port below 1024 passed, and its node exited, since the service has no capabilities.

**Cause.** `doctor` bound each address with a free port only. Binding the real one would not do, because `doctor` often runs as root.

**Fix.** The node's user is taken to be the owner of `transport.key`. A port below `ip_unprivileged_port_start` passes if that user listens on it already, or runs `doctor` and may bind it.

**Cost.** If a stopped node has been given the capability, `doctor` must run as its user and with that capability. The error says so. If root owns the key, a `doctor` of root passes any port.

**Test.** The last case of `doctor_refuses_a_standby_whose_configuration_cannot_start` failed without the fix.
