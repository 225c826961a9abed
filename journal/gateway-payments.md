# When the gateway signs a payment

[repeated-payments.md](repeated-payments.md) replaces the rules below for what counts as the same payment.

## Problem

Tried as a bank would use them, the gateway and `meridel submit`:

- paid a `TxId` again under a new `MsgId`, a batch id again nine days later, and `9408` after `0009408`;
- answered a settled payment with RJCT after midnight, after its date window, or when the local clock was wrong, and an unpaid one with AM05;
- let 11 of 199 consecutive payments overtake each other, and 94 when only some had UETRs;
- settled payments before their value date.

The causes were few. Identity was the exact id and date. The local clock judged dates. Each payment had a task of its own.

## One check, at ledger time

Every payment is now checked against the index of the bank's own entries, after a fresh read, and that read's ledger time is the only
clock. The order is: retry, conflict, repeated transfers, times. A repeated payment is therefore recognized before it can be called late.

| Choice | Instead of | Why |
|---|---|---|
| A retry is the same id and transfers, with any `CreDtTm` | The ledger's content hash | A message that is sent again after midnight has another date. |
| The same id with other transfers or another stated date is a conflict for 90 days | A new payment after the ledger's window | A file that is edited and sent again would pay its unchanged rows twice. |
| A transaction id becomes a derived UETR | A table of ids in the journal | The history holds no `TxId`, so a new journal would not know it, and two journals would race. |
| A fingerprint with and without derived UETRs | One fingerprint | Derived UETRs change the content, so a retry of a batch of 0.1.0 would have become a conflict. |
| Numeric ids are compared as numbers, and their transfers get derived UETRs | Signing the id without its zeros | The feed must show the id that the bank wrote. |
| A copy of a pending payment is sent, and the ledger decides | Reserving UETRs | AM05 for a pending copy is false if the first then fails. The reservations and `uetr_check` are deleted. |
| A known duplicate still refuses the whole message | Letting the ledger pay the rest | The rest may have no identifiers, and would be paid twice. |
| A signed batch is noted until its expiry | Checking anew each time | While a node may hold a copy, only the ledger can reject it. |
| Each report looks up its rejected transfers again | A stored report | AM04 is false once a corrected message has paid that UETR. |
| Expiry is ledger time less a monotonic difference | Wall-clock time | A clock that is a year behind would expire every payment. |

Wrong guesses:

- I first took a CSV file under another `--date` for a retry too. That changed the documented exit code 3 to 0, and told the sender of a
  standing order that today's run had succeeded. It is a conflict again, with AM05 for its transfers.
- I derived UETRs for numeric ids only in CSV, since only spreadsheets rewrite ids. The randomized test then paid `MsgId` `0009205` and
  `9205` from two hosts at once, in 1 of 5,400 attempts. The rule is now the same for every format.
- That UETR first covered the row's index. With a row inserted above it, a settled row was reported as DU01, which means unpaid. It now
  covers the row's content and the number of equal rows before it.
- The first test of the rescan after a reset of ledger time also passed without the rescan, because its journal had no cursor yet.

## A check that has become old

A node can keep a signed batch, which left two faults. One batch id under two dates, sent through two journals, settled twice if the
older date's window ended between the entries. And a batch that was rejected as late while ledger time was ahead settled after a reset.
`crates/gateway/tests/processes/delayed_copies.rs` shows both, with a batch that it takes from a discarded copy of the cluster.

| Option | Verdict |
|---|---|
| A derived UETR for every row | Closes only the first, not for an edited file, and puts every transfer into the UETR table. |
| Expire each batch at midnight | An expired batch uses up its id, and the reset revives it. |
| Void every batch that was signed before a reset | The ledger cannot tell when a batch was signed, unless every client states it. |
| Keep the payment pending until an entry decides it | Outside its date window it gets no entry, so it would be pending for ever. |
| **Sign the size and the day of the check into the batch** | Chosen: 10 bytes for each batch. Unlike `uetr_check`, it does not depend on other journals. A payment in flight at 00:00 UTC is signed again, 0.5 to 1 s later. |

## A transaction id beside a UETR

A pacs.008 with a UETR and a `TxId`, followed by an export with the `TxId` alone, was paid twice, and so was the reverse. So was a
`transaction_id` that a spreadsheet had saved without its zeros.

- A transfer with a UETR is now also checked under the UETR that its `TxId` would derive, which the history shows to every journal.
- The other direction is not in the history. The journal notes each `TxId` when it signs, and not with the receipt, which a `submit` that
  timed out never gets. Another journal lacks that note. Closing that needs a second identifier in each transfer, and in the ledger's table.
- The ledger cannot decide between two such copies, so the later one is pending until the first has a result.

## Order

| Option | Verdict |
|---|---|
| Wait for each receipt | One payment for each commit: about 10 a second between distant sites. Not built. |
| Merge waiting payments into one batch | A message would lose its own id and receipt. Not built. |
| Send in order on one connection | Failover and forwarding reorder. Not built. |
| Each batch names its predecessor (**chosen**) | The ledger enforces it. Without the field, all three ordering tests fail in three runs of three. |

A batch names only a payment that was accepted earlier. If a released payment joined the end of the chain, a restart would put it first
again, and its old copy and its new successor could wait for each other. So it waits until the later payments in flight have finished.

While nodes refused a batch whose predecessor was missing, a backlog of 20 had not drained after 90 s, since each had its own backoff. A
failed batch is now tried again as soon as its predecessor has a result, and nodes keep a waiting batch.

## Cost

Four voters on a 32-core machine that was shared, with a load average of 16 to 43. Old and new ran alternately, three times each:
`cargo test --release -p meridel-gateway --test processes -- --ignored --test-threads 1`.

| Messages of one transfer, per second | 0.1.0 | Now | Now, with the second sync on its own thread |
|---|---|---|---|
| One sender, `wait_ms=0`, no UETR | 279, 325, 429 | 354, 349, 385 | 307, 372, 318 |
| One sender, `wait_ms=0`, UETR | 437, 441, 451 | 339, 515, 294 | 305, 381, 412 |
| 64 senders, no UETR | 9,807, 6,972, 6,994 | 2,591, 3,225, 1,961 | 1,929, 2,566, 2,535 |
| 64 senders, UETR | 4,809, 3,104, 2,775 | 2,092, 2,964, 2,022 | 2,301, 2,348, 2,324 |

| One message, median of nine, in ms | 0.1.0 | Now |
|---|---|---|
| pacs.009, 10 transfers | 6.9, 12.8, 8.1 | 11.2, 11.7, 12.7 |
| CSV, 10,000 transfers | 101, 150, 149 | 130, 171, 206 |
| pacs.009, 10,000 transfers | 212, 234, 256 | 193, 219, 283 |
| For scale: 10,000 transfers on the node's stream | 9, 14, 10 | 21, 18, 37 |

- A payment without UETRs now waits for a fresh read too, which is most of its loss. With the journal on a RAM disk, 64 senders with UETRs
  reached 2,118 before and 2,388 now (one run), so the rest is the time of the syncs. Moving the second sync to its own thread gained
  nothing, and was dropped.
- At first the 10,000 UETRs were indexed before the answer, and pacs.009 took 364 and 355 ms against 236 and 264. They are now indexed
  after it. The next payment still waits for those writes.
- Letting a round's checks share the commit of its last indexed page saves two syncs in each round, but showed no gain, and was dropped. With 64
  senders and no UETRs, in the test profile at a load average of 25 to 40: 1,853 and 949 messages a second before (a third run timed out), and 1,747, 1,811 and 1,847 with it.
- The fresh read cannot be skipped. An older read of the same day would let the ledger reject each repeated UETR, but the other transfers of
  that message, which may have no identifier, would be paid again.
- Transaction ids beside the UETRs cost a lookup and a write before the signature: pacs.009 with 10,000 transfers took 504 ms against 264, and with
  10 transfers 12.2 against 12.0 (medians of nine, one run, test profile).
