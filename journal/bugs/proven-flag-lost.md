# A proven flag was lost in a crash

**Found** by a model reviewer, by reading, and reproduced in the simulator: a node that was cut off answered `proven` and lost power. Its offender was never excluded.

**Cause.** The proof was only in memory until a block had it. The same held for evidence that a monitor had seen, of which nobody has a file.

**Fix.** A node logs each proven flag's proof, keeps it in its checkpoints until it is decided, and submits it again at a start. It answers `proven` after the sync.

**Cost.** One sync for each convicted key at each voter. The log has a new kind of record, which release 0.3.0 cannot read. A proof that only a lost disk held is still lost.

**Test.** `a_proven_flag_survives_a_power_loss_before_it_is_ordered` fails if a start ignores the record.
