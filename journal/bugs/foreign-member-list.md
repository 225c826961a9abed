# Another chain's member list locked out a client without naming the file

**Found by** a model tester of the operator's tools, who copied the wrong `members.bin` while following a runbook.

**How it showed.** Every node failed with an unexpected transport key, and the error named only the two keys.

**Cause.** The file holds no chain id, and every key and address in it may have changed since genesis, so a client cannot tell that it is foreign.

**Fix.** The Rust client's error names the file and the possible causes. The file is still accepted, and the operator replaces it. Python's message is unchanged.

**Test.** `transport_key_error_names_the_member_list` failed without the fix.
