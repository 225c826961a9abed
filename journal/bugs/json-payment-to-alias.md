# A JSON payment to an alias was rejected, and used up its id

**Found by** a model tester. The same BIC settled from CSV and XML.

**Cause.** JSON creditors are not resolved, so the ledger rejected the transfer as `unknown_creditor`.

**Fix.** The gateway refuses a new JSON payment whose creditor is an alias by a fresh member list, and names the member. Resolving it would have turned the retry of an ordered payment into a conflict.

**Cost.** One read of the members for each such payment. A library's payment to an alias is still rejected by the ledger.

**Test.** `json_to_an_alias_is_refused_and_leaves_its_id_free`. Seen to fail with the fix disabled. The tester's script passes with it.
