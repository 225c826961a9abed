# A call's timeout replaced a node's failure in Python

**Found by** CI: `test_only_a_read_of_the_members_may_exceed_the_limit_of_a_page` got `unavailable` instead of `malformed`, after passing in three earlier runs.

**Cause.** An attempt's socket and its call have the same deadline. If the attempt's thread ran first, its "timed out" was recorded as the node's last failure, and hid the node's actual answer.
The test's server holds the interpreter's lock while it encodes 28 MiB, so both threads became ready together.

**Fix.** A failure that arrives after the call's deadline is not recorded. The test is unchanged.

**Test.** `test_the_timeout_of_a_call_replaces_no_failure_of_a_node`, seen to fail without the fix.
