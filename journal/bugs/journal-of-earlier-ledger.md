# The journal of an earlier ledger confirmed unpaid payments

**Found by** a model tester of payments. The ledger was founded again with the same genesis, and `submit` printed another bank's receipt.

**Cause.** Only the chain id tied a journal to its ledger.

**Fix.** The cursor stores the history's root, entries beyond it are compared when the scan reaches them, and a shorter ledger is refused. An older journal is
compared by one of its batches. A mismatch stops the gateway.

**Cost.** In the first 5 s after a start, stored results wait for the first round. After that they are served unchecked until the ledger can be read.

**Test.** `journal_of_an_earlier_ledger_with_the_same_genesis_stops_the_gateway`. It failed on the code before the fix.
