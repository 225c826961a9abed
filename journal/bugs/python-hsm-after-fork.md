# Python's HSM key never signed again after a fork

**Found by** a model tester of the gateway and clients. After an outage of the HSM, a `multiprocessing` worker was terminated, and all 50 later signatures of its parent were invalid.

**Cause.** The fork inherited the pipe to the key's [child session](hsm-token-return.md), and left a reply in it. The parent then read each reply one call late.

**Fix.** A fork drops the sessions and locks that it inherits. If its parent has used the module, it signs through a child process of its own. An invalid signature closes the session.

**Cost.** One more process for each key in such a fork.

**Test.** `test_forked_process_shares_no_child_session` failed before the fix. The tester's script passes.
