# A transaction id was paid again after a restore

**Found by** a model tester of the gateway. It had been a documented limit. A `TxId` that was first paid beside a UETR settled again without it.

**Cause.** Only the journal that signed a transfer knew its transaction id.

**Fix.** Each batch carries its value date and a digest of each transaction id as a condition, and every journal indexes them. In the transfer itself, a digest
would change content hashes, and make retries across releases conflicts.

**Cost.** 17 bytes in the ledger and one record in the journal for each transaction id. Entries from before 0.4.0 have none.

**Test.** `new_journal_recognizes_every_transaction_id`. It failed on the code before the fix.
