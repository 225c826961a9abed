# Python presented no access key to a node with an operator's certificate

**Found by** a model tester of the operator's tools. With `Node(ssl_context=...)`, every node answered `unauthorized`.

**Cause.** The access key was loaded only into the context that pins transport keys.

**Fix.** The client also loads it into the caller's contexts, and again after a rotation. Python cannot copy a context, so it changes the caller's, unless that node has a token.

**Test.** `test_a_context_of_the_caller_presents_the_current_access_key` failed before the fix. The tester's script passes.
