# A member without a node could not add one

**Found by** a test on real processes that followed the operations manual. No release had the bug.

**Cause.** `init` and `admit` take the addresses from `member.json`, which `change-addresses` does not change, and no command rewrote that file. `init` also refused an existing `client.toml`.

**Fix.** `init --host` rewrites `member.json`, creates the node's files, and adds only `operator_token` to `client.toml`. It replaces `member.json` first and accepts the same addresses again, so a failure to create the node's files can be retried.

**Test.** `a_member_without_a_node_adds_one_and_is_admitted`.
