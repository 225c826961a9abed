# Connections without a token ended a TLS gateway's open requests

**Found by** a model tester. With `max_connections = 1000`, 1,100 silent connections closed all 100 waiting payments without an answer. No payment was lost.

**Cause.** The gateway never told its listener that a connection had shown a token, so the bank's own system was the largest anonymous client, which gives way first.

**Fix.** A valid token assigns the connection to the own bank, as at a node.

**Test.** `connections_without_a_token_end_no_request_that_has_one`.
