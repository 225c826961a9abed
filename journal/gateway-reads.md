# Signing without a fresh read

## Problem

With 30 ms round trips and 1,500 pacs.008 a second, a direct client had p50 75 and p99 87 ms, and the gateway 303 and 370 ms, already with the [new store](gateway-store.md).
Each payment waited for the round in progress, then for a fresh read, a scan of the history and a commit. Only that read finds what another client of the bank has just settled:
a repeated transaction id, or another spelling of a numeric batch id, is a new payment to the ledger.

## Options

| Option | Verdict |
|---|---|
| Reuse the read, with today's `history_check` | Unsafe. In `payment_that_another_client_has_just_made_is_found_without_a_read_before_it`, batch "7" is paid after a library's "007". |
| Follow the history by a long poll | Shortens the blind interval to a round trip, and does not close it. Not built. |
| The ledger records each bank's last entry, and that of its last other signer | Exact from the first batch, but every batch of every bank would change the state. Not built. |
| The ledger records only the **streak**: a signer's id, and the position from which all of the bank's batches have it (**chosen**) | The state changes only when the signer does, and a bank without a gateway has none. The first payments after a start need a read, until a scan has seen one of them. |

The id is random for each process, so a copy of the journal cannot continue the streak. A thief of the payment key can copy it, which hides nothing: the counter of foreign debits still compares claims.

## What the condition alone did not cover

- **The journal's own record of the signature.** A payment with a signed copy is never refused, since the copy may settle. After the ledger had refused the copy, the fresh check would have found the duplicate, seen that record, and
  signed it again without the condition. So the record names its streak, the scans keep a copy of the ledger's streak, and a record of an ended streak counts as absent. Only scans may do that: they have no gap, so a copy that was ordered first is in the index.
- **Order.** If one payment needs a fresh read, the later ones of its priority must not be recorded as signed. One operation checks them in turn, and stops at the first. A held or suspended payment that becomes due within 5 s stops the path too, since the read's time is old.
- **The ledger answers a copy before it tests the streak.** A receipt with another signer is no result yet, or a token would be charged for another client's payment.
- **`allow_similar`** records a declaration with its first signature, which a duplicate must not get. Such payments still wait for a read.
- **A bank that mixes clients.** Each end of a streak makes every batch in flight stale. After one, the gateway reads before each payment until a streak has lasted 30 s. Its own withdrawals carry its id, so they end none.

An outage or a jump of ledger time is seen up to 1 s later than before. A payment in that second is signed, and so cannot be withdrawn, like one that was in flight.
A test found that such a payment kept its old cause in its report; it now gets that of the round.

## Result

1,500 a second for 15 s, with 30 ms round trips, in the three alternating runs of [the store](gateway-store.md#result). In ms:

| | p50 | p99 of the median second | p99 of the whole run |
|---|---|---|---|
| Before both changes | 285, 274, 282 | 356, 337, 342 | 386, 353, 368 |
| After | 79, 81, 90 | 88, 91, 111 | 258, 252, 306 |
| A direct client | 74, 74, 78 | 80, 80, 85 | 81, 81, 87 |

So the target of 1.5 times a direct client's p99 holds once payments flow, and **is missed for a short run as a whole**. The first payments after a start or an idle second wait for up to two rounds, and a streak is known only in the third: about 0.4 s, or 3% of this run.
Two remedies are not built. Reads while the gateway is idle would widen the second in which a payment is signed into an outage to all times. A ledger that records every bank's last batch would save the first rounds.

On a shared machine with a busy disk, p50 was 118 ms, and 94 ms with all files on a RAM disk. A payment waits for three commits of two syncs each; queueing its check behind its admission would save one.

The bound of 1,024 payments in flight would have capped the rate at 10,000 a second with a latency of 100 ms. It is now 2 MiB, about what 20,000 transfers took before.
