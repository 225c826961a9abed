# A token file that hung blocked every revocation

**Found by** a model tester. A revoked token kept paying.

**Cause.** A reload read the configuration and the tokens one after another without a timeout, and published them at the end. The node had the same code.

**Fix.** Each is read on a thread of its own, all tokens at once, with a timeout of 5 s. A late token is refused, and a late configuration leaves the previous list in use. At most 8 reads of one path stay blocked.

**Cost.** A token file that takes over 5 s also fails a start.

**Test.** `token_file_that_hangs_prevents_no_revocation`, for the gateway. The node uses the same functions, and has no test of its own. Seen to fail with the fix disabled. The tester's script passes with it.
