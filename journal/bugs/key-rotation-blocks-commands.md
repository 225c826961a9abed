# Two commands were stuck after a key rotation

**Found by** model testers of the operations manual.

**`init --host` was refused** for a member without a node that had rotated its transport key, because `member.json` still had the first one. It now writes the key of `keys/transport.key` there, with the addresses.
`admit` accepts any mix of a member's registered keys. Test: `a_member_that_has_rotated_its_keys_adds_a_node_and_is_admitted`.

**`keys rotate` left its key file** if it could not write `--public-output`, as when root's command runs as the key's user. That file blocked the next attempt, and no motion could name its key. The command now removes it.
A key in an HSM stays in its token, unused. Test: `failed_rotation_leaves_no_key_file_and_can_be_repeated`.
