# One table for repeated payments

## Problem

Version 0.2.0 decided "same payment" in several places, each with its own guess, and then reported the guess as a fact. Reproductions showed:

- AM05 for unpaid payments: another amount under one UETR, a `TxId` counter that restarts daily, next month's instalment;
- ACSC for a recurring message whose `MsgId` was reused with the next day's value date;
- rows without an identifier paid twice, because a copy of a pending file was sent and left to the ledger;
- FF01 for a settled or held payment that came again in a malformed file.

## Design

`classification.rs` is a pure function of the new message and of the known batches and transfers. The journal only collects its input, and
`driver.rs` carries out the verdict for both the gateway and `meridel submit`. Where the fields do not prove that two payments are one, the
answer is DU01 or DU03, which say only that this message moved nothing. An unknown field can make two transfers similar, but never the same.

| Choice | Instead of | Why |
|---|---|---|
| A message claims its identifiers at acceptance | Noting them at signing | A held payment is not signed for months, and `submit` took its id meanwhile. |
| A copy waits behind the first | Sending it for the ledger to decide | The ledger rejects only the rows that have a UETR. |
| At acceptance, refuse only by batch ids and by open claims | The whole table at once | An entry that is not indexed yet may make the message a retry, and its other rows would be reported as unpaid. |
| A malformed file under a known id is DU01 | Comparing the part that was read | The unread part may be a value date. The cost: a file that an older version settled, and that is now refused, gets DU01 with the position, and no receipt. |
| A new `CreDtTm` is a retry only with a value date or UETRs | Always a retry | Otherwise it cannot be told from the next day's message with a daily counter. |
| The ledger's `duplicate_uetr` is DU03 until the index shows equal terms | AM05 | The ledger compares only the UETR. |
| Claims are deleted 30 days after a run has found them expired | Deleting by ledger time | One start with clocks a year ahead deleted them, and the history cannot restore a transaction id. Two such jumps without a reset between them still do. |
| Index tables of version 2 expire by themselves, and their transaction ids are read in place | Converting them | Their keys are hashes, from which the new keys cannot be computed. |
| Payments that 0.2.0 accepted are refused as similar only on the same value date | The new rule | A held instalment would be refused after its sender had got 202. |

## Numeric batch ids and the libraries

A library that retried batch `9408` got a conflict, because the gateway had added derived UETRs to it.

| Option | Verdict |
|---|---|
| Derive none for numeric ids | Built first, and it fixed the reproduction. But `0009408` and `9408` from two journals at once would settle twice, and a file with transaction ids would still conflict. |
| Sign the id without its zeros | A library's retry of `0009408` would pay again. Not built. |
| **After a conflict, the library fetches the first batch and compares without derived UETRs** | Chosen. It costs one lookup for each conflict, and the ledger still records the conflict. A client that speaks the node's API itself must do the same. |

## Wrong guesses

- I checked a held payment against every settled one. A later payment that was sent with `--allow-similar` then made the earlier, held one
  DU03 on its value date. A claim that allows similar payments now does not count against those accepted before it.
- I planned to give a copy the spelling and date of its pending claim. Waiting behind a copy with another spelling needs no such rewrite,
  and the ledger itself decides between copies with the same spelling.

## Cost

The gateway's source did not shrink: the deleted guesses were short, and claims, withdrawal and the reading of 0.2.0's identifiers are new.
Each UETR is now written twice, as a claim and as a settlement. The effect on latency and on the journal's size was not measured.
