# A gateway downloaded 64 entries for each epoch

**Found by** a model tester of the unreleased 0.6.0. After 5,400 registrations, the gateway of a bank whose node was down paid after 51 s, and reported `history_not_read` meanwhile.

**Cause.** The sockets showed it: the history has 16 MB, and the gateway had taken 158 MB after 63 s, nearly all at the 2.5 MB/s that one node gives another member. To find [resets of time](ending-under-a-wrong-ledger-time.md), it read the last 64 entries of every epoch before its scan, and each block of registrations closes an epoch. A running gateway did the same at each epoch change, with up to 64 large batches.

**Fix.** The scan reads every entry anyway, so it records the resets that it passes. Only the history before its start is searched, once for a new or converted journal and after a large reset. That search reads each epoch's closing block, as the update of the member list does.

| One run each, on a loaded machine | Downloaded | Settled after |
|---|---|---|
| Before | 158 MB, and not finished | not within 64 s |
| After | 41 MB: the member list, and the history for the journal and for the index | 17 s |

With 7,200 members and four voters, the payment settled after 20 s, and was still pending after 45 s before the fix.

**What remains.** The scan still [reads every bank's entries](gateway-reads-all-banks-entries.md).

**Test.** `scan_downloads_no_entry_again_for_each_epoch`, which was seen to fail without the fix.
