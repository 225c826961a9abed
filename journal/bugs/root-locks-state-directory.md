# A command of root locked the paying user out of its state directory

**Found by** a model tester of the operator's tools. After an epoch change, `doctor` as root with umask 077 made that user's `balance` and `submit` fail.

**Cause.** Every client stores the newest verified epoch and members. The replacing files had root as their owner, and its umask.

**Fix.** Both clients set their mode to 644. They are public, and their directory is private.

**Test.** `doctor_leaves_the_stored_members_readable_under_any_umask` failed without the fix.

A model tester of this fix showed two new faults. Each test failed without its correction.

| Fault | Correction | Test |
|---|---|---|
| Python set the mode by path, so the directory's owner could swap in a link and have root make any file readable. | It uses the descriptor. | `test_stored_file_is_readable_and_its_mode_follows_no_link` |
| On a volume that refuses `chmod`, nothing was stored, and a gateway's backup failed. | That refusal is ignored. | `members_are_stored_on_a_volume_that_refuses_chmod` |

## Directories that root creates

**Found by** another model tester. After one `lookup` of root had created the index directory, the gateway's lookups got 503. `doctor` did the same to a whole state directory.

**Cause.** A new directory has mode 700, and belonged to its creator.

**Fix.** In both clients, a directory that root creates gets the owner of its parent, unless everyone can write to that. The parent's owner controls the path. So the change goes through descriptors,
follows no link, and applies only to an empty directory, which that user could have created. The files of a journal that root's `submit` creates get that owner too.

**Tests.** `state_and_index_directories_have_the_owner_of_the_bank_directory` and `test_new_state_directory_has_the_owner_of_its_parent` failed without the fix. They can fail only as root.

A model tester of this fix showed an older fault: root's `gateway backup` truncated the target of a link that the owner had put in place of its marker file. The marker, the lock and the commit counter
are now opened without truncation, and by root without following a link (`root_opens_no_link_of_another_user`; the tester's script failed before, and passes). Root still follows a link in place of a directory or of the database,
and obeys that user's `client.toml`, so the docs say to run commands as the owner.
