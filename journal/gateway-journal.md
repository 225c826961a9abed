# The gateway's journal

## Problem

The ledger recognises a repeated batch id, but not a repeated UETR. The gateway must remember both across crashes,
for months, without holding them in memory.

The B-tree and its linked checksums have since been [replaced](gateway-store.md).

## Choices

- **SQLite** with a write-ahead log, full syncs and group commit. One transaction covers the payment and its UETRs,
  and its lock keeps a second gateway out. An own log with an index in memory would grow with the retention, and a file
  for each batch makes every check linear in the history.
- **The batch is stored unsigned**, with its expiry. A stored signature would leave a payment pending forever after a
  key change.
- **A duplicate refuses the whole message.** Signing the remainder would make the content depend on the journal, so
  that after a lost journal the same message would be a conflict instead of a retry. Only the repeated transfers get
  AM05, because a sender takes AM05 for "already paid".
- **Admission runs in its own task.** The HTTP server drops a handler when its caller disconnects. Between the commit and
  the submission, that would leave the payment waiting for the next start.
- **Past the date window** nodes refuse the batch, which proves nothing about an earlier copy. The gateway reads the
  verified history of the window.

The test kills the gateway 20 times under eight senders, sends each unanswered payment again under a new id, and
compares the verified feed with what was sent.

## Measurements

On a shared machine with a load average of 45 to 85, with four voters. Medians in ms, before the changes below:

| Transfers in a batch | JSON | CSV | pacs.009 | Feed, 45 batches | UETR lookup | camt.053 |
|---|---|---|---|---|---|---|
| 10 | 8.2 | 8.3 | 7.8 | 7.4 | 5.8 | 9.5 |
| 10,000 | 113 | 128 | 289 | 3,100 | 250 | 3,361 |

The feed's time includes the test's own JSON parsing. A statement of 1.1 million entries took 6.4 s as camt.053
(840 MiB) and 1.7 s as CSV, and did not raise the gateway's peak memory of 160 MiB. The journal takes about 220 bytes
for each transfer.

The worst gap was the large payment: 113 ms, against 14 ms on the node's stream. `perf` put 89% of the gateway's
time in the journal thread, because each random UETR dirties its own B-tree page. One run each of 100 batches of 10,000:

| Variant | First ten batches | Last ten |
|---|---|---|
| UETRs in file order | 120 (252 in an earlier run, under `perf`) | 297 (267) |
| Sorted | 90 | 240 |
| Sorted, a checkpoint every 32,768 pages (**chosen**) | 87 | 199 |
| Sorted, 16 KiB pages | 90 | 153 |

Large pages win only while a batch touches every page of the index. Past that they quadruple the bytes written for each
UETR, so they were not taken. The cost still grows with the index, up to one page for each UETR. A log-structured index
with Bloom filters would remove that.

## One record of UETRs, backed by the history

`meridel submit` first had its own record: a JSON file for each batch, 31 days, and CSV as a family of its own. A payment
sent through it and through the gateway under different ids settled twice, and so did one sent after either record was lost.
`deploy/rehearse-ceremony` reproduced the second case.

| Option | Verdict |
|---|---|
| The ledger rejects a repeated UETR | Closes every gap, but puts an index write for each transfer on the commit path, and a batch names no message family. Not built. |
| A shared registry beside the gateway's journal | A crash between the two files leaves a reservation without a payment, which blocks a payment that was never sent. Not built. |
| One SQLite file for both programs, filled from the verified history (**chosen**) | Admission stays one transaction. It costs a fresh read for each payment with UETRs, which concurrent payments share. |

The gateway accepts payments during an outage, so it checks twice: against the journal at admission, and against the
history before it signs. A batch that may have left the process is never refused afterwards, because it may still settle.
Ledger time frees the UETRs of an expired batch, so no caller has to cancel a reservation.

## Two journals of one bank

A journal cannot see a batch that is pending in another. That window is normally one commit, but two cases stretched it,
and both are what an operator does when a payment seems stuck: send it from another machine under a new id.

| Case | Before | Now |
|---|---|---|
| Both machines submit during a halt. Reads work, so both checks pass, and nodes keep both batches. | Paid twice: 2.00 EUR left the account for a payment of 1.00, under default settings | A batch with UETRs is not sent while the fresh read shows a halt. Paid once. |
| The gateway signs and stops; the other machine pays; the gateway restarts. | It sent its signed batch without looking at the history | It withholds the batch. The payment stays pending until its expiry, because a node may hold a copy, and is then refused. |

That left two copies that are both at nodes before either is ordered. I first only documented it, in the belief that closing it
needed a UETR index in the ledger. It needs far less: the ledger only has to know whether a journal's check has missed anything.

| Option | Verdict |
|---|---|
| Each UETR in the duplicate table | Eleven index records for a batch instead of one, and 10,000 lookups on the voting thread for a large batch. Not built. |
| A ring of each bank's recent UETRs in the state | Exact, but up to megabytes in each snapshot, and a lone gateway's backlog would overflow it. Not built. |
| An entry that announces the UETRs, before the batch | Needs no new rule, but doubles the history. Not built. |
| The batch states its journal and the ledger size of its check (**chosen**) | 20 bytes of state for each bank, and 13 in a batch with UETRs (1 in any other). One journal never notices it. A busy journal can delay a second. |

- A stale batch is refused, not recorded. An entry would use up the batch id, or else let anyone fill the history by replaying it.
- The id is not just a random number in the file, because the likely origin of a second journal is a copy of the first.
  An id for each process would be simpler, but parallel runs of `meridel submit` would then make each other stale.
- Batches without a check make none stale. Otherwise a busy library client would block the bank's gateway.

Without the check, the test `concurrent_journals_of_one_bank_pay_each_uetr_once` fails.
The measurements above predate the shared journal.

The ledger's UETR rule has since replaced `uetr_check` and the reservations: see [gateway-payments.md](gateway-payments.md).

## Damage

One flipped bit in the main file turned 1,250.00 into 10,738,668.24, which was signed and settled. One in the write-ahead log dropped
19 of 20 accepted payments. SQLite has no checksums in its main file, and takes a bad frame for the end of its log. A third case follows
from the first: a damaged index makes a lookup miss, and a missed UETR or batch id is paid again.

| Option | Verdict |
|---|---|
| A checksum in each row | Shows an altered row, but not one that the index no longer reaches. |
| That, and `PRAGMA integrity_check` at each start | Reads the whole journal for every `meridel submit`, and covers nothing after the start. Used only for the conversion from version 1. |
| Page checksums (`cksumvfs`, SQLCipher) | The first is not in the bundled library, and a port needs an unsafe VFS; the second needs OpenSSL. Not built. |
| An own log, as in a node | Two programs share the journal, so it would need its own locking between processes, and an index on disk. Not built. |
| One ordered table in which each checksum also covers the next key (**chosen**) | A read verifies its predecessor, so absence is proved too, as with NSEC records in DNS. An insert is a read and two writes. |

- The next key is not stored: the read takes it from the next row. That keeps a UETR's row near 35 bytes instead of 60.
- `secure_delete` is on, because a damaged pointer could otherwise reach a freed row whose checksum is still valid.
- Nothing inside the database can show that its last commits are gone. So a 16-byte file holds the commit count, and is synced after each
  commit and before any answer. That is a second sync for each commit.
- A damaged journal stops the gateway. Going on with the remainder would need a way to tell the bank which messages are missing, and the
  recovery is simple: every message can be sent again under its old id.
- Version 1 has no checksums. Its conversion compares a finished payment with its receipt, and a pending one that has UETRs with the hash
  in its reservation. An amount that was altered before the upgrade in a pending payment without UETRs cannot be detected.

The unit test flips one bit in every byte of a small database in turn, and requires an error or the right answer from every lookup.
