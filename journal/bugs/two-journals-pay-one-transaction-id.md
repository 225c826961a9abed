# Two journals both paid one transaction id

**Found by** reading. A pacs.008 with a UETR and a `TxId` at one gateway, and an export with the `TxId` alone at another, both settled if they were in flight together. So did two without a UETR whose references differed.

**Cause.** Each journal compares a message with the history up to its read. For the rest, the ledger compared only batch ids and UETRs.

| Option | Verdict |
|---|---|
| Every checked batch requires that no other signer has an entry since its check | No new state. But `meridel submit` beside a busy gateway would never be ordered. |
| The same, only between batches with transaction ids | The same starvation, since nearly every pacs.008 has one. |
| The ledger applies the table of repeated payments | It would need references, value dates and `allow_similar`, and a rejection uses up the batch id. |
| **The ledger notes the last position of each transaction id, and a check that lacks it is stale** | Chosen. Only a real collision repeats a check, and the journal's table stays the one place that says what a copy is. |

**Fix.** The duplicate table has a record for each digest of a signer's executed batch, until the end of that day. A batch whose signer's streak covers its check needs no lookup, which is every payment of a bank with one gateway.
`meridel submit` now names a `signer` too.

The ledger's refusal alone fixed nothing: the journal had a signed copy that might settle, and so signed it again with a newer check. A signature's record now names its signers and its transaction ids.
It is removed once the gapless index has a related transfer of another signer after its check.

**Cost.** One hash and 47 bytes on every node for each transaction id, for a day. Batches of 0.4.0 have no `signer`, and leave no record.

**Tests.** `two_journals_pay_a_transaction_id_once`, `a_check_that_lacks_another_signers_transaction_id_is_stale`, and for the reference ledger `a_history_check_covers_each_other_signers_use_of_its_transaction_ids`.
