# Open: four overloaded voters with a twin can miss their rate

**Found by** the campaign, in seed 6223277. About one run in 150 of that plan commits 21 to 24% of what links of 10 Mbit/s allow, and the check requires 25%.

**Cause.** Each half of the twin reaches only some voters. When it leads, the others pull its blocks or catch up, and both halves pull whatever they lack. In two traces one correct voter served most of that:
pulls and catch-up took 4.4 and 5.8 of its 9.9 Mbit/s. The quorum needs that voter, so views then failed. The simulator also sends each message for the twin to both halves, which the allowed rate does not count.

| Attempt | Result |
|---|---|
| A source serves each voter one copy of the ledger's traffic, instead of three | No change: in 58 runs the least share was 24% and the median 54%, with and without it. The limit is not reached. |
| A scenario with a twin that leads, with and without cut connections | Nine of nine runs passed. |

Counting the twin's second copy in the allowed rate would pass these runs, but loosens the check, and was not done.

**Test.** `known_issue_an_overloaded_ledger_on_slow_links_misses_its_limits` includes one such run.
