# Waiting transfers in the gateway and the clients

## Problem

The gateway took a receipt as the end of a payment. A queued transfer has a receipt, and ends in a later entry, which no request of the gateway causes. Between the two, a copy must
be neither paid nor called a duplicate, also by a journal that is new, restored, or shared with `meridel submit`.

## Where the state lives

Only the last option was built. The others were rejected by reasoning.

| Option | Why not |
|---|---|
| One more stage of a pending payment | Only the journal that accepted the payment would know it. The scheduler would hold it, a restore would suspend it, and an upgrade would read its request again, although the ledger already has it. |
| Ask the ledger's queue on each report | A read shows that a transfer no longer waits, but not how it ended. The check of a copy would need it too. |
| Rewrite the index of a batch when its resolution arrives | Receipts, scans and searches of old date windows index entries in any order. |
| Index each resolution beside its batch, and combine them on reading | |

So a queued transfer is indexed like a settled one, with its transfer index at the end of the key. A reader that finds such a key makes one more lookup: no resolution means that it waits, and an
unpaid one hides the record. A payment that does not queue has the same records and lookups as before. The stored result is `Ordered` at once, so the payment leaves the scheduler as any other does. It
joins the finished payments, and gives its unpaid amounts back to its token, in the transaction that indexes its last resolution, whichever process runs that.

The first draft stored one record for each batch and resolution. Checking a copy of 512 transfers would have decoded it 512 times, so each transfer has its own.

## What a missing resolution would do

Absence means "waits", so the index must never have a batch without its resolutions.

| Way to lose one | Rule |
|---|---|
| A search of an old date window, or of the entries before a reset, ends before the resolution | It reads on until each transfer that it has seen has ended. |
| After a reset, a resolution is older than its batch, and is pruned first | It is kept until 90 days after the batch's date window. |
| A gateway that was off for 100 days indexes a resolution, and prunes it before a waiting request has read it | It is also kept for a day after its scan. The first version used the cursor's time from before the scan, and a test got PDNG for a settled payment in one of two runs. |
| A report outlives the index (`retention_days`) | The final result holds its own copy. |

## Other meetings

- **Streaks.** A resolution among the bank's entries would have ended the journal's streak but not the ledger's, and the journal would have forgotten signatures that were still valid.
- **Two spellings of an id.** If `7` waits while a signed `007` may still be ordered, the gateway takes that spelling with an expired copy, as it does after a rejection. It then reports the entry that waits, since its own would say "rejected".
- **Generated ids.** A message without an id moves to the next id once all its transfers were rejected. A cancelled one does not, or a sender's automatic retry would undo the cancellation.
- **Lost signatures.** A settled UETR makes a revocation needless, and a waiting one does not.
- **Options that the ledger would never order**, such as a queue with `atomic`, are refused before the journal has them. They would block their chain. A retry still gets the answer of its first copy.
- **A cancellation is not journalled.** A withdrawal stops the payment even if it gets 503, because only the gateway would sign it. Nothing at the gateway can stop a transfer that the ledger holds, so 503 says that it may settle.
  It names only the position: a copy with that spelling gets the first receipt, and a library's copy with another is another payment to the ledger whether the first waits or not.

## Following a batch

The gateway scans only while one of its payments waits, when its history index grows and at most every 50 ms. The clients first read the proven queue, and read the history only if fewer transfers wait than
before, from their last read on. So waiting for an hour on a busy ledger reads at most a second of its history for each resolution.

Python's limit on an answer rose from 16 MiB and 320,000 JSON values to 28 MiB and 400,000. A resolution of 16,384 legs has 344,000, and a client that cannot read one entry cannot read any later feed.
[docs/queue.md](../docs/queue.md#speed) has the times. Python's second for a full resolution is its decoding, at about 60 µs for each transfer.
