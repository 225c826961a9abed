# Endpoints without parameters accepted any

**Found by** a model tester of the API: `GET /v1/genesis?x=1` returned 200, against docs/api.md. So did the gateway's `/v1/balances?x=1`.

**Cause.** Only the query parsers refused unknown names, and these endpoints have none.

**Fix.** One layer, `refuse_query`, on each such endpoint under `/v1`. Probes, metrics and the console's files still ignore a query.

**Test.** Four new rows of `every_error_is_json_with_a_stable_code`, which failed before the fix.
