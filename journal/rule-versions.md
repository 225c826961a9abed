# Versions of the ledger's rules

## Problem

Release 0.1.0 lets a UETR settle twice, has no limit on a bank's bytes, and voids a proof with a key replacement. Fixing any of
these changes what a block executes to. Old entries must still replay, a node's log may hold certified blocks of the old rules, and the
upgrade must need no operator step.

## Where the new rules start

| Option | Why not, or why |
|---|---|
| At a date in the program | Nodes that upgrade after the date would replay their own blocks differently. |
| By an approved motion | 24 offline signatures, and payments double until they are collected. |
| A version in the state root only | The history does not show the position, so `audit` and catch-up by entries would have to guess. |
| A new kind of item and entry | Works, but every consumer of entries needs a new case that it ignores. |
| **A motion without approvals, which the leader inserts** | Chosen. The commit votes are the approval, since only a program with the rules can execute it. |

Execution accepts old-rule items for ever, because certified blocks in a log and replayed history need that. What stops a hostile leader
from going on under the old rules is the vote: a new block with any item before the due upgrade gets no prepare vote. My first plan
had only the leader's part, which left the UETR rule to the leader's good will.

Four nodes of 0.1.0 were killed under 3,000 batches/s and started with the new program, six times. Their logs held 3 to 121 uncommitted
batches each. Every time the upgrade entry followed the old blocks, `audit` passed, and an emptied node joined from a snapshot.

A new genesis has version 2 and needs no entry. Otherwise position 0 of every new ledger would be an upgrade.

## Formats

- **A batch keeps version 1.** The version byte is content, so a version 2 would turn the retry of an old batch into a conflict. The byte
  that was the `Option` tag of `uetr_check` became a set of flags, and no existing encoding or hash changes.
- **The state summary keeps its fields.** Its `journals_hash` was opaque to clients, and now covers whatever the version in force adds.
- **A snapshot describes itself.** The old state began with a count of journals, and a count of 2^32 - 1 now announces a version. So
  checkpoints, log records and backups needed no migration.

## One entry that settles earlier transfers

Queues and linked payments need this, and are not built. They fit without another mechanism: version 3 appends an outcome `queued`, a
condition flag for the priority, and an entry kind `settlement` that lists (position, index, transfer, outcome). The entry must repeat
each transfer's debtor, UETR and amount. The duplicate table, statements and feeds are derived from one entry at a time, and after a state
sync the original can lie in the gap. Only `list_settled_uetrs` and the list of an entry's movements then need a new case. The leader
inserts such an item as it does the upgrade, and voters check that it is the due one.

## The predecessor

| Option | Why not, or why |
|---|---|
| A sequence number for each bank | Two senders of one bank must share a counter, and one lost batch blocks all later ones. |
| The predecessor's content hash | After a conflict has extended an id's record, a node that synced later knows the id but not the first content. Nodes would disagree. |
| The predecessor's id, ignored after a deadline | After an outage longer than the deadline, the order is lost just when many batches wait. |
| The id, and an expired batch is recorded without its predecessor | A leader orders an expired copy of B, and then C before A. |
| **The id, and no entry without it** | Chosen. One lookup in the duplicate table, and the order is transitive. The sender ends a wait by signing again. |

## UETRs

The window runs from the day of settlement, not from the batch's date: a batch dated five days ago would otherwise protect its UETRs
for hours or minutes. `repeated_uetr` exists because an atomic batch with one UETR twice is rolled back, and `duplicate_uetr` would then claim
that money had moved.

Without the stored table, a block of 500 batches of 10 transfers executes in 89-95 ns a transfer without UETRs and in 177-211 ns with them.
Each uncommitted ancestor adds 9 ns for each UETR. These are three runs, each the best of 200, on one core of a shared machine.

## The allowance

Fifty batches of 10,000 failing transfers add 83 MB in seconds, and an average bank sends 35 MB a day. So no daily limit that is far above
real use stops that example, and a limit on failing transfers alone stops nothing, since a transfer of one cent settles.

| Option | Why not, or why |
|---|---|
| A low limit for excluded banks | An exclusion would stop a large bank's payments in the middle of the day. |
| A daily limit on failing transfers | An illiquid bank would be locked out until midnight. |
| Refuse only the batches that would fail | Admission would have to execute them, and a follower and the leader could disagree for ever as balances move. |
| A token bucket | Orderability would flip with each millisecond of clock difference, and make batches overdue. |
| **4 GiB a day, and 1/64 of it a minute for failing transfers** | Chosen. Within a period, a refusal is monotonic. |

4 GiB is 57 minutes of the whole consortium's peak from one bank. 64 MiB a minute is about 18,000 failing transfers a second. The bound that
remains is 4 GiB a day for each hostile bank, with an alert at half; a motion can set it to 0.

## Retired keys

The state keeps each replaced voting key with its last epoch, and the epoch of a proof's statements selects one of them. Trying all would
let a forged proof cost one verification for each replacement. Keys that were replaced under version 1 stay void: the state has only their
hashes, and replacement was then the documented answer to a leak.
