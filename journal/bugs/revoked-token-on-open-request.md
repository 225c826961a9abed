# A revoked token still paid through an open request

**Found by** a model tester of the clients. A body that arrived after the reload was paid, and a long poll returned later credits. A blocked file in a reload also stopped every request.

**Cause.** The gateway checked a token only at the request's headers. It read the files in the task that accepts connections, and applied the tokens after the certificate.

**Fix.** It looks the token and its limits up again before each admission, and before it answers a read. A reload runs on a blocking thread, and applies the tokens first.

**Cost.** Up to two more lookups for a request.

**Tests.** `reload_applies_to_open_requests`, `blocked_file_in_a_reload_stops_no_request`. Each failed on the code before the fix.

**The node** had the same mistake, found by reading: a flag, a recovery order or a submission whose body arrived after the revocation of its token or access key was accepted.
It now checks the credentials again after the body. `a_revocation_applies_to_a_request_whose_body_arrives_after_it` failed before that.
