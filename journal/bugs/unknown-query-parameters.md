# Endpoints without parameters accepted any

**Found by** a model tester of the API: `GET /v1/genesis?x=1` returned 200, against docs/api.md. So did the gateway's `/v1/balances?x=1`.

**Cause.** Only the query parsers refused unknown names, and these endpoints have none.

**Fix.** One layer, `refuse_query`, on each such endpoint of a node, and on the gateway's under `/v1`.
docs/api.md makes the promise for a table that includes a node's probes, metrics and console, so those have it too. Prometheus and a load balancer send a query only if one is configured, and the changelog says to remove it.
The gateway's docs make no such promise, so its `/healthz` and `/metrics` still ignore a query.

**Test.** Eight new rows of `every_error_is_json_with_a_stable_code`, which failed before the fix.
