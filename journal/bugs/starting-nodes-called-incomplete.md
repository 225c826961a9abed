# Intact nodes that restarted without a quorum looked like lost copies

**Found by** a model reviewer. `doctor` said "0 of 4 voters report the whole history, fewer than f + 1; replace no disk", and `HistoryAtRisk` fired.

**Cause.** A starting node claims no full copy until a quorum has answered it, because its disk may be old. The texts gave that unknown as a no. Their advice also had no end: after more than f lost disks,
the runbook forbade replacing a disk until the alert had ended, which needs those disks.

**Fix.** `doctor` counts the voters that cannot tell yet. It, the alert and the runbook forbid only the replacement of a working disk. Readiness was right, since it names the phase.
`backup` and the `data` check read only the files, and pass.

Counting a starting node once f + 1 voters have answered was rejected on paper: f old disks and one liar would end the alert.

**Test.** `intact_nodes_that_restart_without_a_quorum_are_backed_up_and_not_called_incomplete` failed on the text of `history_copies` without the fix.
