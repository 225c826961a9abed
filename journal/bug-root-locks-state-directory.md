# A command of root locked the paying user out of its state directory

**Found by** a model tester of the operator's tools. After an epoch change, `doctor` as root with umask 077 made that user's `balance` and `submit` fail.

**Cause.** Every client stores the newest verified epoch and members. The replacing files had root as their owner, and its umask.

**Fix.** Both clients set their mode to 644. They are public, and their directory is private. A state directory, or the index in it, still belongs to the user whose command creates it, and the docs say so.
Changing its owner was not tried: root would then act on paths that another user controls.

**Test.** `doctor_leaves_the_stored_members_readable_under_any_umask` failed without the fix.

A model tester of this fix showed two new faults. Each test failed without its correction.

| Fault | Correction | Test |
|---|---|---|
| Python set the mode by path, so the directory's owner could swap in a link and have root make any file readable. | It uses the descriptor. | `test_stored_file_is_readable_and_its_mode_follows_no_link` |
| On a volume that refuses `chmod`, nothing was stored, and a gateway's backup failed. | That refusal is ignored. | `members_are_stored_on_a_volume_that_refuses_chmod` |
