# Recovering from a ledger time that is ahead

## Problem

With every voter's clock 8 hours ahead for one read, ledger time stayed ahead: new batches expired, and `doctor` passed. From a year
ahead, motions are refused as well, so nothing could repair it. Worse, one entry with that time lets every node delete its whole duplicate
table, and the next motion deleted the record of all earlier motions.

## Options

| Option | Why not, or why |
|---|---|
| Limit how far time may jump | An idle ledger looks the same as a wrong clock, and would need a motion after each holiday. |
| Keep time, and add an offset for dates and expiries | Every later receipt and statement is a year off, and the deleted records stay deleted. |
| Turn time back, and refuse the dates whose records may be gone | The same id or UETR under tomorrow's date settles again. |
| Expire records by a second clock that counts active days | It changes the window of every ledger for a rare event, must be stored in or derived from each entry, and does not help a ledger that is already ahead. |
| **Turn time back at an epoch boundary, and derive the table from the history again** | Chosen. The rule for a live record stays one formula. |

At a boundary no block is in flight, and consensus needed no change, since an epoch's genesis is computed from the ledger.

## What else assumed that time never decreases

| Where | Now |
|---|---|
| The start of the window in a state sync | The state lists the resets, which gives a range that can be bisected, and that the receiver can check. |
| A node that stores the window's entries after a state sync | Its store deletes records as it passes the wrong time, so it restores them at the end. |
| Executed motions | The newest 1,024 expired ones are kept, with a floor on the expiry for those dropped. Keeping all would add 5 MB to the snapshot in ten years of daily funding. |
| `audit` | It reads the first entry of each epoch beforehand, and deletes no record that a later reset revives. |
| Statements and lookups by time | They bisect the newest epoch that starts earlier. That costs one receipt for each later epoch. |

## Wrong guesses

- I first looked only at the batches from before the jump. Those signed and settled *during* it come back into their window a year
  later, and anyone can replay them. So they stay in the duplicate window, and a state sync is slower until then. The state records the time
  of the last batch before each reset, so that a jump with only reads and motions costs nothing after a week.
- A reset that named only the target time could be held back by one approver and submitted months later. It now names the exact ledger
  time that it corrects, which stands still while it is ahead. The simulator then showed a reset rejected because one more block had moved
  the time by 3 ms just before the clocks were corrected; the runbook says to propose it again.
- A node that synced while time was ahead has the week before the jump in its gap. I let it stop at the reset, and relied on the runbook
  to wait for complete histories. The random campaign hit that once in 30,000 schedules, and a motion must not stop a node. It now stays
  detached until the gap is filled. Filled entries are durable only with the next checkpoint, so after a crash in between the log holds
  blocks that cannot be executed yet. The node then treats the rest of its log as lost, which is the existing, safe path. Since 0.3.0 only a log of 0.2.0 can take it; see "Damage in the window".

## Limits

- A batch without `history_check`, as the libraries and 0.1.0 sign it, can be ordered after a reset until it expires. The libraries never
  call such a batch rejected. The gateway of 0.1.0 did, and its batches expire within a day by default.

## Motions that 0.1.0 has forgotten

Release 0.1.0 deleted expired motions at each motion. If one executed there while time was ahead, a reset made the earlier ones valid again.

| Option | Why not, or why |
|---|---|
| A runbook step: wait until they have expired | Up to 31 days without payments, and it is not enforced. |
| Refuse every motion that expires before the upgrade | A ledger that was upgraded while a year ahead could pass no motion for a year. |
| Derive the executed motions from the history | Every node would need the whole history. |
| **Give new motions version 2, and apply that floor to version 1 only** | Chosen. Rules version 1 never executed a motion of version 2. |

## An id that was reused while time was ahead

The table had one record for each id. With the clocks a week ahead, a weekly `payroll` took the id of the settled one. After the reset, a retry
of the first found another batch's record, and was certified as a conflict: a receipt that says "nothing settled" for money that had moved.
UETRs have no such fault, because their record is only an end day, which a reuse raises.

| Option | Why not, or why |
|---|---|
| A record under the content for every batch | It doubles the batch records and their writes on every ledger, for a rare event. |
| Search the history when an id is taken | A bank could make every node read a week of entries with one batch. |
| Write that record when an id is reused | Not enough: by then the old record is dead, and each store deletes it at another time. |
| **Write it in the restore after a reset** | Chosen. A displaced record can be live only after a reset, and the restore reads both entries. It looks up only the ids of entries that are ahead. |

The record has its own key, not the content key that conflicts use. So where 0.2.0 has already recorded the retry as a conflict, that entry does
not replace it, and the next retry gets the first receipt. A new id costs no further lookup, and a conflict costs one.

| How the refusal takes effect | Why not, or why |
|---|---|
| Rules version 3 | Execution would depend on the new records, so a node whose table lacked one would stop or fork. It also changes the genesis version, and with it the test vectors and both clients. |
| Only at admission | A faulty leader could still have the false conflict certified. |
| **At admission and in the prepare vote** | Chosen. Execution accepts the entry, as old history requires, and marks the block. The outcome of no entry changes. |

The price is that `audit` cannot tell such a conflict of 0.2.0 from one that a quorum of faulty voters certified later. The reference still
reports every one, so the simulator and the lab check the new code.

A checkpoint now states that its table is restored. One of 0.2.0 does not, so the first start restores once. Four nodes of 0.2.0 went through the
reuse, the reset and one false conflict, and were started with the new program, once with the default checkpoint interval and once with 64 KiB and 120 more batches. Both times
the retries got positions 0 and 1, the second start restored nothing, and `audit` passed.

## Damage in the window

A node stopped if the restore met a damaged page, so the campaign repaired all entries before each reset, which hid the case. Now the node stays
detached, as it does for a gap, and repeats the restore when the page repair ends or pauses. Repeating it after every page would read the window
once for each.

Waiting alone was not enough. The restore was durable only with some later checkpoint, so a restart replayed it, and damage that was found then
made the rest of the log unusable. That counts as a lost disk, and a power loss could cause it on more than f nodes at once. The node therefore
stays detached until its own checkpoint is durable. That also ends the same loss after a filled gap, whose scenario used to require it and now forbids it.

Only 27 of 30,000 ordinary schedules reach a reset. So a temporary action moved all clocks ahead, reused the last four ids, damaged entries, reset
the time and retried. In 10,000 schedules it found one older fault: a node with a damaged entry just before the window sent a snapshot with an empty
range, and was ignored as a liar. With that fixed, 20,000 schedules drew 12,465 resets and 5,692 reused ids. Three failed `Throughput`, with waits of 6 to 7 s
in the overload check, as three of the ordinary 30,000 did, and none failed another check.
