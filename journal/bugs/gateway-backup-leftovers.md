# A gateway backup left files behind

A backup held one snapshot of the whole journal, so under load the write-ahead log grew to 2.6 GB, and SQLite never shrinks it. An interrupted backup also left its partial copy.

The snapshot now covers only the log, since the runs are immutable files that a lock keeps from deletion. `journal_size_limit` returns the space. My first rule started a checkpoint only for enough new frames, so an idle gateway kept 198 MB; it now counts all frames. A signal removes the partial copy, and the next backup removes that of a killed one.

Test: `backup_leaves_no_file_after_a_signal_or_once_the_next_one_follows_a_kill`.
