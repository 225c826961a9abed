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

## Root obeyed the user's configuration

**Found by** a model tester. With a link in place of `client-state`, root's `balance`, `index` and `submit` created files in a directory that only root could write. Root also loaded the module that the user's key file named.

**Cause.** The fixes above guarded single paths, while the user chose all of them.

| Option | Result |
|---|---|
| Follow no link, in every open | SQLite and the module open their own files, and the configuration can name any path without a link. |
| Always refuse | `doctor` and `restore` are documented for root. It is what the libraries do, since they must not change their process's user. |
| Become the owner of the configuration file | `/etc/meridel/node.toml` is root's, while its keys and data are not. |
| Count every directory above a path | Root's own cluster in a user's home or checkout would stop working. |
| Become the first user who controls the configuration, the state, the data or a key in an HSM (chosen) | The kernel checks every later access. The inherited owners and guarded opens above, and their tests, are deleted. |

Three commands needed more. `doctor` checks a client and a node that can belong to two users, so the node's checks run in a child process. `restore` reads a backup of root's, so it keeps
`CAP_DAC_READ_SEARCH`. `backup` stays root, because its output is root's and it obeys nothing but the paths that it reads.

**Limit.** A user who owns the directory above one of root's can replace that one between the check and its use.

**Tests.** `crates/cli/tests/cli/ownership.rs` and `test_root_refuses_the_paths_of_another_user`. They run only as root.
