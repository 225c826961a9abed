# A login on a full disk emptied a SoftHSM token

**Found by** a model tester. A node's data and its token shared a volume that root's log had filled. The node stopped, each restart logged in, and the voting key was lost for good.

**Cause.** SoftHSM truncates and rewrites `token.object` at each login, and the rewrite found no block. Every program with an HSM key logs in.

| Option | Result, by reasoning |
|---|---|
| Log in only after the store has opened | It helps only a node, and only if both share the volume |
| Require free space before a login | The disk can fill during the login, and a quota or a file size limit is not seen |
| Keep a permanent copy | It would keep the token's key under a PIN that was changed since |
| A durable copy for the duration of the login (chosen) | Without room for the copy there is no login. An empty file is replaced by a rename, which needs no space. |

A copy that a crash has left repairs the token before the next login. So this also covers SIGKILL, a power loss and a long stall, which [an earlier fix](stop-empties-softhsm-token.md) had taken for impossible.
Only a file that is empty, or cannot be synced, is replaced. A lock on the token's directory keeps one process from mistaking another's login for damage. Rust and Python share the lock and the copy.

**A regression of the first version,** found by a model tester: beside another program that logged in without a pause, it destroyed a healthy token within 100 logins. SoftHSM unlocks the file between its truncation and its write,
so the copy could be empty, and a rename left the other program writing to an unlinked file. Now the file counts as empty only after 2 s, an empty copy restores nothing, and the restoration is in place unless that write fails.
`a_concurrent_login_of_another_program_keeps_its_write`, in Rust and in Python, fails with the first version.

**Cost.** Three syncs for each login to SoftHSM, and logins to one token wait for each other. A full volume now refuses a login that might have survived, and the token's directory must be writable if its file is.

**Open.** Another program's login has no copy: `known_issue_the_login_of_another_program_empties_a_softhsm_token`. Neither has a token that SoftHSM's usual configuration paths do not lead to.
The truncation is in SoftHSM, in a process that Meridel does not run. These were tried with SoftHSM 2.6.1, by a key import under a file size limit of 0:

| Attempt | Result |
|---|---|
| `objectstore.backend = db` | Debian's build has no such backend. |
| A read-only `token.object` | The token survives, and logins and imports work. It does not stop root, and `C_SetPIN` fails with `CKR_GENERAL_ERROR`. So the manual offers it, and no command changes the mode of a token that other programs may own. |

**Tests.** `full_disk_or_kill_at_a_login_destroys_no_token` and `test_failed_write_at_a_login_destroys_no_token`, which both fail without the fix. A file size limit stands for the disk. No test cuts the power.
