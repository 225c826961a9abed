# Routine key rotations locked out clients

**Found by** model testers of the clients and of the operator's procedures, without any fault but the last row's.

| How it showed | Cause | Fix |
|---|---|---|
| The gateway's lookups got 504 after every node had rotated its transport key | Each `Client` had its own member list, which only its own answers refreshed | One list for each `Verifier`. An unreachable node makes the client read `members.bin` again, and a running call switches to the new keys. |
| A bank that lists only its own node lost it at that node's rotation | Only a fresh read taught new keys, and a node with a replaced key can serve none | The verified entry of the motion updates the list. If all listed nodes fail, the members' own addresses are asked for the list. |
| The gateway paid nothing after a rotation of the access key | The key was read once | It is read for each connection, in Python for each call |
| A restored gateway pinned the keys of genesis | The backup held only the journal | It also holds the member list and the epochs |
| Python stopped at f + 1 rotated keys | It counted its own pinning failures as the nodes' refusals, and never read `members.bin` | They confirm nothing. It reads, refreshes and stores the list. |
| One flipped bit in the stored epoch froze the list | A list with a higher epoch was never replaced | An epoch counts only if the checkpoint covers it, and a verified list replaces a file that differs |

**Rejected.** Connecting without a pinned key to read the list would be safe for that read, but breaks the rule that nothing is sent
to an unknown server. A checksum in `members.bin` needs a new format, and its only remedy is to fall back to genesis, which locks the
client out; a damaged list still reaches most nodes, and so repairs itself.

**Elsewhere.** A process could overwrite another's newer file; it now merges under the directory lock. A command whose nodes are all on
loopback never refreshed the file, on which Python and backups depend; it does now.

**Cost.** A client with `[[nodes]]` may connect to other members while all of its own fail. Python writes `members.bin`, and with TLS the first call
of an epoch makes one more read.

**Tests.** `backup_holds_the_newest_epoch_and_member_list`, crates/client/tests/client/key_rotation.rs, python/tests/test_key_rotation.py and `test_servers_with_other_keys_confirm_no_refusal` failed before the fix.
