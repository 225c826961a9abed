# The date 9999-12-31 aborted the gateway

**Found by** a model tester of the gateway.

**How it showed.** `BizPrcgDt` `9999-12-31T23:59:59Z` aborted the gateway and `submit`. A retry that reached the journal aborted every later start.

**Cause.** The parser mapped that time to `u64::MAX`, and the gateway added the validity period to it.

**Fix.** The parser refuses an earliest time after the ledger's last date with DT01, so no later step sees one. A latest time of that kind still means no limit. There is no cost.

**Test.** `refuses_an_earliest_time_after_the_last_date_of_the_ledger` failed without the fix.
