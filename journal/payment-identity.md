# What stops a payment: three invariants in place of special cases

**Problem.** Model testers found nine ways in 0.5.0 to pay a withdrawn or cancelled payment, to pay twice, or to call a paid one rejected. Each earlier round had
closed such cases one by one. They have three causes.

1. The hash of the transfers covers `atomic` and the terms, which a pacs file cannot state, and only a journal knew why a generated id was skipped.
2. A withdrawal ended one sequence number, and a cancellation one position, while the promise is about a payment.
3. The gateway compared numeric ids as numbers, and the ledger as bytes.

## 1. An omitted parameter or a generated id makes no other payment

`is_withdrawn` compares both values of `atomic`, and computes the second hash only if the id has a withdrawal. A leg's withdrawal first publishes its form without terms.
A generated id is found from the transfers: by their UETRs in the index and the claims, and by their hashes in the withdrawals.

| Option | Why not |
|---|---|
| Leave the terms out of the hash | The hash is in ledgers, and other stated terms are a correction. |
| One entry with both forms of a leg | It needs a new encoding of the withdrawn message, and the legs of 0.5.0 need the second entry anyway. |
| Keep the skip counts, with another key | The history cannot restore them. |
| At the check, take the first id with any binding (a prototype) | A pending payment's own claim binds its own id, so that never finds a later one. |

## 2. An ending covers the copies that were accepted before it

The check of a message compares it with the transfers that have ended since its acceptance, through the ordinary table.

| Option | Why not |
|---|---|
| The scan withdraws the pending copies (a prototype) | It needs the transaction ids of waiting transfers in a new table, which a journal of 0.5.0 lacks. It misses `meridel submit`, which has no pending record. |
| "Before" by the estimated time of acceptance alone | The estimate has the error of the clocks, and a reset of ledger time inverts it. |
| "Before" by the last known ledger size alone | An idle gateway's size is up to 10 s old, so it would withdraw the correction that follows a library's cancellation. |
| A fresh read before each 202 | Three round trips for every payment, and no acceptance in an outage. |

So three facts decide, and the first two are exact. A check that held or signed the message at a ledger size up to the entry's position proves "before". A sequence number
from after the scan of the entry proves "after". In between, the message is a copy if this journal requested the entry. Only for another client's entry, and a message that no check has seen, does the estimate decide.

The estimate is a lower bound, so it errs towards not paying. On loopback at a load average of 100, 6 of 100 corrections that followed a library's cancellation without any pause got DS02.
An upper bound would instead pay a copy now and then. The first conversion of a journal of 0.5.0 made the same error with a correction right after `DELETE`, where that release had
promised to pay, so the conversion leaves a margin of 1 s.

The check of an ordinary payment gains one lookup: the sequence number at the last ending. In three alternating runs of `time_journal` with 200,000 payments, in the test profile at a load
average of 90, the journal's thread took 68, 64 and 61 us for each payment before the change, and 65, 62 and 65 us after it. The rates, 9,200 to 13,800 a second, varied more than the two differ.

A withdrawal in [another journal](bugs/copy-in-another-journal.md) is such an entry of another client.

## 3. No signature is renewed beside another spelling

Version 5 of the rules makes such a check stale. The journal still has the signature, and 0.5.0 then signed again with a check that passes.

| Option | Why not |
|---|---|
| Forget the signature under version 5 (a prototype) | The client's version is a node's unverified statement. If it lags, the journal signs again; if it leads, the journal forgets a copy that can still be ordered. |
| Sign an expired copy, which takes the spelling (0.5.0) | It covered only a retry, and not a conflict. |

The journal revokes the signature with one entry, under any version, and then answers from the table. It does the same for a signed copy of a transfer that waits or has ended.

## What stays open

- A copy that 0.5.0 accepted in the second before a withdrawal or cancellation. Its estimated time equals that of a prompt correction, which that release has promised to pay.
- A leg that 0.5.0 withdrew, if no journal has its report any longer: its hash does not show that it had terms, and cannot be inverted. To a new journal, the leg without its terms equals a correction with other transfers under that id, which must be paid.
