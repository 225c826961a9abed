# A proxy to a loopback listener opened the ledger to anyone

**Found by** a model's reading of the documents, and reproduced by the test below: a request with `X-Forwarded-For` got ledger data without a credential.

**Cause.** A plain listener takes every connection for a local process. That concerns only listeners on loopback; any other always has TLS and credentials.

**First attempt.** A request with a header that proxies add needs a token, also there. That stays, but a proxy that forwards bytes unchanged cannot be told from a local client.

**Fix.** Without `protect_loopback` in node.toml, a loopback listener needs a token, unless genesis has a loopback address. Such a ledger runs on one host, and its clients present
no key to the other banks' nodes. `meridel init` writes `protect_loopback = false` only for a loopback `--host`. The listener stays plain, so the console still works through an SSH tunnel.

**Rejected.** TLS by default locks out browsers and every client.toml without the same setting. The user id of the connecting process does not separate a proxy from Prometheus.

**Cost.** A hand-written node.toml with a loopback listener needs tokens for its local readers. One that an earlier `meridel init` wrote has `protect_loopback = false`, and keeps
its meaning until the upgrade step deletes that line; its listeners have TLS unless the operator has moved one to loopback.

**Tests.** Three rows of `foreign_hosts_and_origins_are_refused_on_loopback`, which failed before the first attempt, and `loopback_needs_a_token_by_default_if_the_members_are_on_other_hosts`, which gets 200 without the fix.
