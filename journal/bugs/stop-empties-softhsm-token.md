# A stop during a stalled login emptied a SoftHSM token

**Found by** a model tester of the [exit handlers' fix](hsm-crash-at-exit.md), which did not cause it. With 1.5 s of delay injected into SoftHSM's rewrite of its token, 24 of 24 stops of a node or gateway left that file empty. None of 1,853 did without a delay.

**Cause.** SoftHSM truncates and rewrites the file at each login. A process that stops waits one second for its key's thread, and then ends as if it were killed.

A command without signal handlers, such as `submit` or `keys rotate`, died at once.

| Option | Result |
|---|---|
| A longer wait for the key's session to close | It failed: the gateway exits without dropping its key, and a command dies in the signal's default action. |
| Handlers in every command, from its start | A second owner of the servers' signals, and a thread in commands that have no HSM |
| Count logins and key generations in the keystore, and wait at the one exit of the process (chosen) | It covers every command. The handlers are installed before the first login, when those of a server, or the ignored SIGHUP of `nohup`, are known. |

After a signal the wait has no limit, because its sender can repeat it or use SIGKILL. Two signals within 100 ms count as one, since `timeout` sends two. Without a signal the limit is 60 s:
`submit` must exit with 5, and a failed node must restart, although a network HSM hangs. A stall beyond that, SIGKILL and a power loss can still empty a SoftHSM token.

Python killed its helper process on an interrupt, also during the login. It now only closes the pipe then.

**Tests.** `every_command_outlasts_a_stalled_login_unless_a_second_signal_arrives` and `test_interrupt_kills_no_child_during_its_login`.
