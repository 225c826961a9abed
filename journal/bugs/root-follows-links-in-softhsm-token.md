# Root followed a user's links in a SoftHSM token's directory

**Found by** a model tester, in the unreleased [copy that protects a login](full-disk-empties-softhsm-token.md). A user could read any of root's files, and fill an empty one.

**Cause.** Each process repairs all tokens before a session, and opened the token and its copy by path.

**Fix.** Both clients open them through the locked directory, and only as regular files. If another user can write to that directory, they refuse symbolic and hard links.

**Tests.** `no_link_is_followed_in_a_directory_that_others_can_write`, and the Python test of that name.
