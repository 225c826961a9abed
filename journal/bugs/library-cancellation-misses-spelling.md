# A library's cancellation stopped no copy with another spelling

**Found by** the [randomized test](../stopped-payment-tests.md). A library cancelled its waiting `042`, and a library's `42` with the same transfers settled. Promise 16 had an exception for that.

**Cause.** Only a journal added a [cancellation](../cancellations.md) to the batch that names the position.

**Fix.** Both libraries add it, from the receipt that they already have. The gateway uses the Rust library's function. The ledger could instead derive the record, which would also cover the clients of 0.5.0,
but its state has no hash of a waiting batch, and a batch that was queued under version 4 could not get one.

**Cost.** One of the bank's listed records for each cancellation, and two for a leg.

**Tests.** `cancellation_by_a_library_stops_another_spelling_but_no_correction`, and `test_a_cancellation_stops_a_copy_under_another_spelling_but_no_correction` in Python, which now also checks the vectors' keys. Both were seen to fail without the fix.
The randomized test has lost its exception for this case.
