# One distance for the quorum that votes

Timeouts and budgets used the median round trip, and the credit the (f + 1)-th greatest. Both assumed that every near voter votes, so
[one crash could end view after view](bugs/remote-minority-ends-views.md). No campaign drew unequal sites. [The rule](../docs/consensus.md#the-distance) is now one estimate.

## The difficulty

When a near voter stops voting, the quorum reaches a far one. But a far one may be a liar that delays its pongs. If a liar can also make a correct voter look absent, it chooses every timeout.
A faulty leader can do that: it withholds blocks from f voters, or leaves them out of its certificates.

## Options

The figures are simulated. "Wide-area seeds" are 120 drawn loads with one change each, which must commit 85% of 1,000 batches/s. The code of 0.5.0 failed 14 of a slightly milder draw.

| Option | Result |
|---|---|
| A voter is absent if its vote is 500 ms overdue, or it says that it catches up | A model's prototype. It passed the testers' cases. By reading, a faulty leader can cause both states, an unverified vote counts, and without lanes no vote arrives. |
| Absences that no leader can cause: no connection, an ignored ping, a start, a fence, no key | Chosen. It covers crashes and pauses at once. |
| Also the voters that late commit certificates lack | 3 of 120 wide-area seeds failed. One had a longer route. In two, a liar voted just before the remote voter, so it was a signer and looked near. |
| Instead half the least time of the late commits | Those two passed. But a late prepare vote puts the whole wait into one phase, so the estimate was half the truth, and the credit stayed at its minimum. |
| The least time of the slower phase | One quick phase halved it for a whole view: 240 of 700 batches/s. |
| The greatest time of that phase in 20 s, up to the least time of a whole commit and the farthest voter's round trip | Chosen. It needs no votes and no signers, so it works without lanes. A node trusts its own views, or f + 1 leaders. |

| A peer's round trip without queues | `silent-leaders` on 5 Mbit/s misses | Staged files on 10 Mbit/s cause refusals |
|---|---|---|
| 0.5.0: a minimum that rises by an eighth of each sample | 1 of 24 seeds | 1 of 16 |
| The least of six samples | 8 of 24 | 8 of 16 |
| The first, within one and two times the second (chosen) | 0 of 16 | 1 of 16, with [a longer wait for late voters](bugs/scenarios-that-passed-by-their-seed.md), which gives the row above 2 |

Slow links rely on a distance that includes the usual delay of a packet. The upper bound keeps a busy host from looking like a remote one, which matters more now that the timeout and the choice of wide-area routing follow a higher quantile.
A raise uses the least of six, because it selects among the greatest values.

With the chosen rules and the [fix for longer routes](bugs/longer-route-throttles-lanes.md), all 120 wide-area seeds pass. Without that fix, the third option failed one more of them than with it.

## Cost and limits

- After late commits, the distance stays raised for 20 s. A cluster with a remote minority then keeps the longer block interval, although the near voter has returned.
- Liars that delay their pongs can raise the distance to that of the farthest correct voter, as they could by not voting. While a correct leader's commits are late, they can raise it to the time of the quickest one.
- A liar that votes in time once in each 300 ms is not detected, and the backoff alone must cover its slow commits. That was not measured.
- With a withholder, followers adapt only after f + 1 leaders or their own term. With 3 + 1 voters at 200 ms and terms of 4 s, the rate was 60% of the load for about 7 s.
  With 24 + 7 voters and seven withholders, it was 60% for 17 s, in which 19 views ended. `known_issue_near_voters_that_withhold_votes_end_views_until_f_plus_1_leaders_have_led` shows that. After a crash, those voters refused nothing and kept their view.
- Without lanes, only pings show a longer route, and six rounds take 20 s with 65 voters. The timeout follows the median within a second, though. When each way rose by 60 ms, those voters carried their 1,000 batches/s again after a second, with a p50 of 720 ms that had fallen to 510 after 19 s.

## The wider campaign

19,000 schedules ran from the seeds 20,000,000, 21,000,000 and 22,000,000, with 190 wide-area loads and 401 fault schedules of 31 voters. Two failed, and both are open:

- Seed 22000700 has 24 + 7 voters at a round trip of 256 ms, no lanes, 3,446 members and withheld votes. 137 of 1,000 batches/s commit 12 to 20 s later, after 17 view changes. It is probably the wait for f + 1 leaders, and was not traced.
  Seed 81002700, with 4 + 1 voters and no lanes, loses its rate for 6 s when the withholding begins, and for 2 s after the withholder's own term, in which it votes. `known_issue_a_near_voter_that_withholds_votes_slows_a_ledger_without_lanes` shows both.
  No rule was found. To a follower, near withholders under a correct leader look like remote voters that delay their pongs under a leader that starves the near ones. Trusting one leader's late commits would thus give a faulty one a timeout of 2 s.
- Seed 22005061 ends with ledger time ahead. The schedule's one reset was rejected with `TimeMismatch`, probably because a block from before the clocks were corrected committed after the motion was built. The schedule does not repeat a rejected reset.
