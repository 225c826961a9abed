# A log that could not be written killed the process

**Found by** a model tester, in two ways.

- Every command died of SIGABRT at its first `tracing` warning if stderr was on a full disk, so `freeze` froze nothing. The subscriber reported the failed write with `eprintln!`, which panics. That report is now off. The servers' writer never returns an error.
- A node or gateway whose log had reached `ulimit -f` died of SIGXFSZ without a message. `meridel` now ignores that signal, so the write fails like one to a full disk.

**Cost.** None.

**Tests.** `warning_to_a_full_stderr_stops_no_command` and `log_at_the_file_size_limit_stops_no_node`, which both fail without the fix.
