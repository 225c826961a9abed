# Faulty leaders raised the backoff to 16 by omitting voters

**Found by** a model that tested the real programs. Without lanes, f adjacent faulty leaders withheld their first block and its certificate from f correct voters, alternating between two groups, and committed nothing.
No entry committed for 154 s with 151 voters, and for 41 to 46 s with 65 and f = 21, against 12 s without the omissions.

**Cause.** The omitted voters' timers expire first, and f complaints end no view. So the view change looked slow to them, which doubles the backoff in four views instead of (f + 1) / 2.
After two doublings every view doubled it, so most faulty leaders had 16 times the timeout.

**Fix.** The third doubling needs more than f expired views, whatever their cause. f faulty leaders thus have at most four times the timeout.

The case with 65 real voters then had no entry for 20.9 s, in one run on a busy machine. The case with 151 was not repeated.

**Cost.** With f of 8 or more, a network that needs over four times the timeout gets it after f + 2 views instead of nine. The timeout itself already follows the median round trip and its queues.

| Option | Outage with 64 simulated voters and f = 21 (10.7 s without omissions) |
|---|---|
| Before | 16.3 s |
| A view change counts as slow only if no voter has a certificate of the view | 15.5 s. Views without a certificate also ended late, for nearly all voters, and each view beyond two doublings still doubled. |
| The limit above (chosen) | 13.7 s |

By reading, timing the view change from the voter's own timeout does not help: the liars can send their complaints to the omitted voters alone.
Never counting a view change as slow would make a saturated cluster of 151 voters wait 19 views for its first doubling, [as in a livelock](../scale.md).

**Remaining.** The omissions still bring the factor of 4 after about eight views, and each of the f leaders costs a view. `known_issue_f_faulty_leaders_in_a_row_stop_a_large_ledger_for_many_seconds` has 10 s with 49 simulated voters, and a bound of 20 s.

**Test.** `slow_view_changes_raise_the_backoff_beyond_4_only_after_more_than_f_views` has the factor 16 after ten views without the fix.
