# Without lanes, an overload on slow links counted as an outage

**Found** by a model tester of the [recovery after outages](../recovery-after-outages.md), which had caused it:

    meridel-lab bench --voters 9 --setting vote_routing=relays --link-mbit-s 1 --rate 100 --drop-refused --duration-s 35

**Cause.** Each gap of a second between commits extended the limits on a batch's wait, up to 30 s. Without lanes, an overloaded ledger on such links has those gaps all the time. With lanes at 1 Mbit/s, the tester saw none of this.

**Fix.** Only an epoch with lanes has that allowance, as it alone excuses late placements. Without lanes, the backlog of an outage is refused as in 0.5.0.

| Seeds 1 to 3, side by side | Before | After |
|---|---|---|
| Receipts' p50, in s | 26.0, 26.1, 27.7 | 2.8, 3.1, 2.6 |
| Refusals' p99, in s | 31.5, 32.4, 28.2 | 6.0, 5.4, 4.7 |
| Unanswered | 1,661, 1,566, 1,310 | 0, 0, 0 |

**Test.** `a_gap_between_commits_extends_the_limits_on_waits_only_with_lanes` failed without the fix.
