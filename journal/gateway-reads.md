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

An outage or a jump of ledger time is seen up to 1 s later than before. A payment in that second is signed, and so cannot be withdrawn, like one that was in flight. [`not_after_ms`](bugs/payment-in-flight-under-wrong-time.md) keeps it from an entry under a wrong time.
A test found that such a payment kept its old cause in its report; it now gets that of the round.

## Result

1,500 a second for 15 s, with 30 ms round trips, in the three alternating runs of [the store](gateway-store.md#result). In ms:

| | p50 | p99 of the median second | p99 of the whole run |
|---|---|---|---|
| Before both changes | 285, 274, 282 | 356, 337, 342 | 386, 353, 368 |
| After | 79, 81, 90 | 88, 91, 111 | 258, 252, 306 |
| A direct client | 74, 74, 78 | 80, 80, 85 | 81, 81, 87 |

So the target of 1.5 times a direct client's p99 holds once payments flow, and **is missed for a short run as a whole**. The first payments after a start or an idle second wait for up to two rounds, and a streak is known only in the third: about 0.4 s, or 3% of this run.
Two remedies were not built then. Reads while the gateway is idle would widen the second in which a payment is signed into an outage to all times. A ledger that records every bank's last batch would save the first rounds.

On a shared machine with a busy disk, p50 was 118 ms, and 94 ms with all files on a RAM disk. A payment waits for three commits of two syncs each; queueing its check behind its admission would save one.

The bound of 1,024 payments in flight would have capped the rate at 10,000 a second with a latency of 100 ms. It is now 2 MiB, about what 20,000 transfers took before.

## The first second, and a hop that came back

Later runs had p50 97 ms and p99 250 to 319 ms, against a direct client's 74 and 80. I blamed the syncs, and was wrong: p50 was 97 ms on a RAM disk too. The times of single payments showed three causes.

| Cause | Change | p50 / p99 of the whole run, ms |
|---|---|---|
| | Before | 107-113 / 279-319 |
| A streak began with its first batch, so a process needed three rounds to have one. The check also waited for the sync of the admission, and for that of the previous check. | A streak starts after the last other batch. A payment is queued, and checked, before its sync ends; it is signed only after both. | 104-109 / 263-274 |
| The lab sent load as soon as the port was open, before the gateway's first read, members and scan. | It waits for `/healthz`, as a load balancer does. **This changes the benchmark**, also for the old program. The optimistic range of the next row was in this run too. | 109 / 144; RAM disk 97 / 115 |
| A gateway's batches are twice the size of a direct client's. Above 25 KiB in flight its node handed some to another site, and each of those delayed the whole chain behind it. | A chain may stay in its own lane, by that lane's measured preference, and a lane's optimistic range follows its own rate. | 86-90 / 127-146; RAM disk 78 / 104 |

These ran on a machine with a load average of 40 to 160, one to three times each. A direct client had 76 / 86 to 132 in them, and p99 was 1.44, 1.35 and 1.11 times its own in the last three pairs. Release 0.4.0 had 385-450 / 544-671.
The first change looked useless by itself, because the lab's early start hid it; I did not run the lab's change without it. With both, the first payment takes 147 ms, and those from 100 ms on take the usual time.

Three more pairs, with `not_after_ms` and a load average of 120, had p99 121, 169 and 478 ms against 82, 92 and 159: 1.48, 1.84 and 3.0 times. In the last, p50 was 263 ms and each payment wrote a third of the usual bytes, so its commits were slow.

- **Each bank's last batch is now in the state**, which the table above had rejected. It is one map entry for each batch, and one hash of 28 bytes a bank for each block. Its cost at the highest rates is not measured. I first recorded it under earlier rules too, which [split the nodes at an upgrade](bugs/streaks-before-upgrade.md).
- A gateway that has paid nothing since its start still signs nothing on an old read, so its payments stay withdrawable in an outage.
- The preference for the own lane [had been limited to high rates](stalling-owners.md), since it raised p99 under a flood. So only chains get it at any rate. That attack was not measured with chains.
- Not built: answering before the sync of the result. It would save one sync, but the callbacks of earlier requests could queue the finished payment again.
