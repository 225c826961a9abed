# Two procedures appended the same sections to node.toml

**Found by** a model tester of the operator's tools. After "Add a bank" and a later restore, both as written, the node exited with a duplicate key in its TOML.

**Cause.** The first procedure never removed its bootstrap sections, and the second did not mention existing ones.

**Fix.** Both now do. Only the docs changed, so there is no test.
