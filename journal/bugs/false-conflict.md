# A settled batch was reported as a conflict

**Found by** model testers of the gateway and of the clients, on real processes.

**How it showed.** `submit` paid the batch 1001, and added derived UETRs as it does for a numeric id. A retry of the same id, date
and transfers without UETRs got a final conflict, "nothing settled", in three ways: through `POST /v1/batches`; through Python, when
one node answered the lookup by id with the valid receipt of a use 100 days earlier; and without a liar, when the id had been used
again while ledger time was 7 days ahead.

**Cause.** The ledger takes derived UETRs as content. The node's API did not compensate for that. The libraries did, but took any
receipt with the id, and even `not_found`, as proof that no copy existed.

**Fix.** A conflict of a batch with a missing UETR stands only with a proof. A batch that takes an id holds it to the end of its date
window. So another use of the id excludes an earlier copy if it was ordered before the end of the retry's window. It excludes a later
copy if its own window ends no earlier, or if a fresh read and the epoch links show that ledger time has never reached that end.
Any other receipt sends the client to the next node. If f + 1 voters have nothing conclusive, it reads the verified history of the
date window, epoch by epoch, and the result is unknown if that outlasts the timeout. The HTTP API does the same with the node's own history.

**Rejected.** Leaving derived UETRs out of the content gives a batch with other transaction ids the first one's receipt, unpaid.
Always reading the history is simpler, but a week is 1.2 billion entries at 2,000 batches/s, so every true conflict would be unknown.

**Elsewhere.** The Rust library had Python's mistake. The stream at first kept the ledger's own entry, because released Rust clients refuse a receipt
for other content. That left every other stream client with a false conflict, so it now shares the search of the HTTP API. A stream's searches take turns apart from its history requests.

**Cost.** A conflict with an earlier date costs one fresh read. The libraries of 0.3.0 refuse the original receipt from a new
node, and report such a retry as unknown until they are upgraded.

**Tests.** crates/client/tests/client/conflicts.rs and python/tests/test_conflicts.py, which failed before the fix, and
`conflict_yields_to_a_first_batch_that_differs_only_by_derived_uetrs`, which fails without the HTTP search, as the node is never asked for the first batch.
`stream_returns_the_original_receipt_for_a_retry_without_derived_uetrs` failed before the stream had the search. `ordinary_retries_and_conflicts_read_no_history` guards the usual path.
