# A stop during a stalled login emptied a SoftHSM token

**Found by** a model tester of the [exit handlers' fix](hsm-crash-at-exit.md), which did not cause it. With 1.5 s of delay injected into SoftHSM's rewrite of its token, 24 of 24 stops of a node or gateway left that file empty. None of 1,853 did without a delay.

**Cause.** SoftHSM truncates and rewrites the file at each login. A process that stops waits one second for its key's thread, and then ends as if it were killed.

**Not fixed, and without a test.** Any bounded wait has this case, and an unbounded one would let a device that hangs prevent a stop. [The manual](../../docs/hsm.md) says to back up the token directory.
