# Another chain's member list locked out a client without naming the file

**Found by** a model tester of the operator's tools, who copied the wrong `members.bin` while following a runbook.

**How it showed.** Every node failed with an unexpected transport key, and the error named only the two keys.

**Cause.** The file holds no chain id, and every key and address in it may have changed since genesis, so a client cannot tell that it is foreign.

**First fix.** The Rust client's error named the file and the possible causes (`transport_key_error_names_the_member_list`). The file was still accepted, so it also chose where the client connected.

**Fix.** Version 2 of the file starts with its chain id. Both clients ignore another chain's file and start from genesis, and the Rust client warns with both ids. A file of version 1 is still read,
and is replaced at the next change of members. Guessing its chain from keys that it shares with genesis was rejected: a rehearsal has the same keys, and an old ledger may have replaced them all.

**Tests.** `member_list_is_used_unless_it_names_another_chain`, in both languages.
