# Firefox could not open the console over TLS

**Found by** a model tester of the operator's tools.

**How it showed.** With `api.http_certificate`, Firefox failed with `SSL_ERROR_UNSUPPORTED_SIGNATURE_ALGORITHM` at every node and gateway.

**Cause.** The server's request for an optional client certificate named only Ed25519. Firefox aborts unless it knows one of the schemes.

**Fix.** Where the certificate is optional, the request also names ECDSA with P-384, and a key of another type than Ed25519 counts as none. Naming RSA or P-256 would make browsers
offer their users' personal certificates. Peers still require Ed25519. There is no cost.

**Test.** `optional_authentication_names_a_scheme_of_browsers_whose_key_counts_as_none` failed without the fix. Firefox now loads the console of a real node.

A model tester then showed that a client with a P-384 certificate that the library cannot parse, such as X.509 version 1, failed the handshake despite a valid token. Such a client is now anonymous too.
The same test covers it, and failed without that.
