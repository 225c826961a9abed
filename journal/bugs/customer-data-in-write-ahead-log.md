# Customers' names stayed in the journal's files

**Found by** a model tester. They were readable in the write-ahead log long after their results.

**Cause.** `secure_delete` only appends a zeroed page. Checkpoints started at 96 MiB, and left the old frames in place.

**Fix.** A gateway checkpoints and truncates the log every 60 s, also while idle, and at its stop. It waits for no reader, and tries again a second later.

**Cost.** The log grows again after each truncation, so more syncs also write the file's size. That was not measured.

**Test.** `deleted_request_leaves_every_file_while_idle_and_at_a_stop`. Seen to fail with the fix disabled. The tester's script passes with it.
