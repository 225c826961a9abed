# An outage excused an overload

**Found by** a model tester, and by the campaign's seeds 7301120 and 7303290, where a batch waited 7.7 s under overload. It came with the [allowance for an outage's backlog](../recovery-after-outages.md).

With 4 voters on 1 Mbit/s, a bank that offered twice its capacity from a heal on waited 10 to 15 s for over 80 s, instead of being refused.

| Cause | Seen as | Fix | Test in `outage.rs` |
|---|---|---|---|
| The backlog's own gaps between commits counted as outages | Six stalls of 1.1 to 1.4 s raised an allowance of 8.6 s to 16 s, and renewed it | A further outage must be half as long as the allowance | `the_gaps_of_an_overloaded_ledger_renew_no_allowance_but_a_second_outage_does` |
| One old batch gave the whole allowance | A halt of 22 s with a few batches excused the overload that followed | It is at most twice the backlog's mean age, and none without a backlog. A node that has paused keeps it all, since its clients hold the backlog. | `a_node_that_has_not_paused_allows_only_for_the_backlog_that_it_holds` |
| It counted on the clock of commits, which gains at most 100 ms for each | On slow links, 1.1 s lasted over 3 s | It counts in real time | `a_wait_counts_from_the_end_of_the_outage_or_the_later_arrival` |
| The first and the third fix together let shorter outages use up the allowance (a model tester) | 4,100 to 6,700 refusals after three or four outages in a row | Their time does not count. The allowance still ends after four times its length. | `a_shorter_outage_uses_up_no_allowance` |

Each test was seen to fail with its rule removed.

**Result.** With the first fix alone, waits fell below 8 s within 40 s in five of six runs on real processes, against three of six. The sixth run had an outage of over 16 s, whose four lengths outlast it.
Seed 7303290 passes. Seed 7301120 fell from 7,735 to 5,028 ms, and **still misses** its limit of 5,000.
24 simulated partitions with 11 voters on 10 Mbit/s have the same longest waits as before, and no refusal.

**What failed.** Ending the allowance as soon as the backlog is empty, instead of a second after the outage, refused batches in 3 of those 24 runs: a falling credit refills the backlog.
