# A stop during a stalled login emptied a SoftHSM token

**Found by** a model tester of the [exit handlers' fix](hsm-crash-at-exit.md), which did not cause it. With 1.5 s of delay injected into SoftHSM's rewrite of its token, 24 of 24 stops of a node or gateway left that file empty. None of 1,853 did without a delay.

**Cause.** SoftHSM truncates and rewrites the file at each login. A process that stops waits one second for its key's thread, and then ends as if it were killed.

A command without signal handlers, such as `submit` or `keys rotate`, died at once.

| Option | Result |
|---|---|
| A longer wait for the key's session to close | It failed: the gateway exits without dropping its key, and a command dies in the signal's default action. |
| Handlers in every command, from its start | A second owner of the servers' signals, and a thread in commands that have no HSM |
| Count logins and key generations in the keystore, and wait at the one exit of the process (chosen) | It covers every command. The handlers are installed before the first login, when those of a server, or the ignored SIGHUP of `nohup`, are known. |

The first version waited without a limit after a signal, since its sender can repeat it. A node whose retired key was in a device that hangs then no longer stopped, which an earlier reproduction showed.
The limit is now 25 s, below the 30 s after which the systemd units send SIGKILL anyway. A longer stall, SIGKILL and a power loss can still empty a SoftHSM token.
No wait can prevent that, since the truncation is inside the module. [A copy of the file](full-disk-empties-softhsm-token.md) now repairs it.
A second signal ends the wait. Two within 100 ms count as one, since `timeout` sends two.

Python killed its helper process on an interrupt, also during the login. It now only closes the pipe then.

**`doctor --node-config`** logs in from a child process. A model tester emptied a token with one SIGTERM in a container: the parent died at once, and the end of the PID namespace killed the child.
The parent now counts the child as a login, closes its input at a stop, and waits for it. Forwarding the signal would not do: the child may be another user, and a supervisor's own signal to it would be the second.
The child's earlier `raise(SIGTERM)` at the end of its input had that fault too, so it now waits for the login directly.

**Tests.** `doctor_outlasts_a_stalled_login_of_its_child`, `every_command_outlasts_a_stalled_login_unless_a_second_signal_arrives`, `a_login_that_never_ends_does_not_prevent_a_stop` and `test_interrupt_kills_no_child_during_its_login`.
