# Restarted nodes could not prove their members

**Found by** a model tester's random sequence of runbooks.

**How it showed.** A rotation closed an epoch, more than f disks were lost, and the intact nodes restarted. `meridel members --bootstrap` failed, although they ran in the newest epoch.

**Cause.** Until an epoch has a commit, only the previous one's certificate proves the members. That proof was in memory, so a restart from a checkpoint after the boundary lost it.

**Fix.** Such a checkpoint holds the proof. The command also accepts a proof of the epoch before its list's, because a crash can take back the last boundary.

**Cost.** One more member list in those checkpoints.

**Test.** `a_node_proves_its_members_after_a_restart_from_a_checkpoint_at_the_boundary` failed without the fix.
