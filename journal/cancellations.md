# Cancellations in the ledger's state

**Problem.** Rules 3 knew a withdrawal or a late refusal only as a made-up batch id in the duplicate table, derived from the exact content. Model testers paid a library's copy after a confirmed withdrawal in three ways:
with a date beyond the table's week, with `42` for `042`, and with another `date`. The refusal was `outside_date_window`, which a library must treat as unknown.

**Decision.** A batch without transfers names keys (debtor, normalized id, transfers) with a range of dates. The state keeps them for each bank. [docs/formats.md](../docs/formats.md#cancellations) has the rule.

| Question | Chosen | Rejected |
|---|---|---|
| The item | A condition of a batch. It needs no new path through lanes, allowances, receipts or the withdrawal key, and the queue can add a position to it. | A fourth kind of item |
| The range | Of the copy's `date`. The match is then a property of the batch, so one refusal is final. | Ledger days: a copy that is refused on the last day settles on the next. |
| A batch with a history check | Passes. Its journal has read the entry, and knows whether it was a withdrawal, a late refusal that may be sent again, or a payment whose times are corrected. | A flag for "forbid every copy" would also block a correction of the times, which the ledger cannot see. |
| The order of checks | After the duplicate table and the date window | Before the window, `cancelled` could name a batch that settled and was forgotten. |
| Deletion | Only at the bound | By ledger time: a jump of the clocks would delete every record, and the reset would reopen their windows. |

## The bound

A state of fixed size cannot list an unbounded number of cancellations, so something must give.

| Option | Effect |
|---|---|
| Refuse the cancellation | A bank that withdraws 3,000 held payments cannot withdraw the next for up to a year. |
| Drop the record | Its copy settles. |
| Drop it, and refuse every unchecked batch of its dates | Safe, but the bank's libraries cannot pay on those dates. |
| The same once its window has ended, and a Bloom filter before (chosen) | Late refusals, however many, stop nothing unless time is reset. Live records cost false refusals only in the tens of thousands. |

A bank has at most 2,304 records of 20 bytes and a filter of 64 KiB, so 31 banks add at most 3.5 MB to a snapshot, whose limit is 8 MiB. Larger ledgers divide that total.
The filter has 6 probes, and by calculation matches 1% of other batches at 54,000 records. Its refusal is not final, and batches of the gateway never meet it.

A thief of the withdrawal key could fill the filter for 400 days, which would outlast the key. So a new payment key deletes the filter and the date floor: it voids every signed copy anyway.

## Cost

A batch of a bank without cancellations costs one lookup in a map. Otherwise an unchecked batch costs one hash of its transfers and a binary search. A block copies and hashes only the lists that it changes.
Trimming sorts a list once in 256 insertions; finding the oldest record at each would let 1.4 kB of input cost 64 scans. None of these was timed.

**Tests.** `crates/ledger/tests/cancellations.rs`, the reference's `a_cancelled_batch_is_ordered_only_with_a_history_check_or_another_date`, and the simulator's schedules, in which a copy races with its cancellation.
