# Returns

**Problem.** A bank that could not credit its customer paid the amount back as an unrelated transfer. Nothing linked the two, or stopped a second return.

| Question | Chosen | Rejected |
|---|---|---|
| Ledger rule | None. The return's UETR derives from the original's, so the existing duplicate checks allow one return. | Voters would have to keep 90 days of amounts and parties by UETR, where they keep 7 days of UETRs. |
| Who checks the original | The sender, against its verified history index. A false return costs only the sender's own money. | |
| A retry | Skips the check | A return that had settled could be reported as rejected on the 91st day, or while the index is behind. |
| The libraries | `build_return` also looks for an earlier return | They have no journal, and the ledger forgets a UETR after a week. |
| The pacs.002 | `RtrId` becomes `OrgnlTxId`, and `OrgnlUETR` is repeated | The derived UETR appears in no message of the sender. |

**Limits.** A credit is returned once, so a partial return cannot be completed by a second one. The console shows a return only by its `RTN/` reference. The simulator and the reference ledger see an ordinary transfer.

**Cost.** With 200,000 credits in the history, a return through the gateway takes a median of 35 ms, against 20 ms for a pacs.008, and the first one after those credits 138 ms. `meridel submit` takes 50 ms (four voters on loopback, debug profile, shared machine). The check is one lookup by UETR; 90 days of history were not timed.
