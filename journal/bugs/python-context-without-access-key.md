# Python presented no access key to a node with an operator's certificate

**Found by** a model tester of the operator's tools. With `Node(ssl_context=...)`, every node answered `unauthorized`.

**Cause.** The access key was loaded only into the context that pins transport keys.

**Fix.** The client also loads it into the caller's contexts, and again after a rotation. Python cannot copy a context, so it changes the caller's, unless that node has a token.

**A regression.** A model tester of the clients crashed a program with 16 threads at its first rotation, since several loaded the key at once. One lock now covers each load and
the creation of each connection, but not its handshake. `test_a_shared_context_is_not_used_while_a_key_is_loaded_into_it` failed before that.

**Test.** `test_a_context_of_the_caller_presents_the_current_access_key` failed before the fix. The tester's script passes.
