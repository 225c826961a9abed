# A proxy to a loopback listener opened the ledger to anyone

**Found by** a model's reading of the documents, and reproduced by the test below: a request with `X-Forwarded-For` got ledger data without a credential.

**Cause.** A plain listener takes every connection for a local process. That concerns only listeners on loopback; any other always has TLS and credentials.

**Fix.** A request with a header that proxies add needs a token, also there.

**What cannot be fixed.** A proxy that forwards bytes unchanged, or adds no such header, cannot be told from a local client. It needs
`protect_loopback`, as docs/api.md says. Making that the default would break every documented use of loopback, such as `curl` and the console.
`known_issue_proxy_without_headers_counts_as_a_local_process` shows it.

**Test.** Three new rows of `foreign_hosts_and_origins_are_refused_on_loopback`, which failed before the fix.
