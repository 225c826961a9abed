# A killed `init` could not be repeated

**Found by** a model tester, with 3 of 24 injected failures.

**Cause.** `node.toml` came before the store, and only a handled error removed the earlier files. After a kill or a failed sync, the next attempt refused the token, `client.toml` or the store.
If `node.toml` existed, it wrote the founding record for a node without a store, which used up the chain id.

**Fix.** `node.toml` is written last, so no node can have run before it exists, and each earlier step can be repeated: the token and an equal `client.toml` are kept, and a store that has never been opened is created again. The cleanup after errors is gone.

**Cost.** After a failure, a repetition with another time zone must delete `client.toml` first.

**Tests.** `init_that_is_killed_or_fails_to_sync_can_be_repeated` and `init_that_adds_a_node_can_be_repeated_after_a_kill_or_a_failed_sync` interrupt every sync, and failed before the fix. `init_keeps_a_store_that_has_been_opened` covers the other side.
