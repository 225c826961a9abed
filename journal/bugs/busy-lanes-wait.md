# The largest banks' batches waited for acknowledgments, and for handoffs

**Found** on 31 hosts at 150,000 single payments a second ([question 16](../where-time-goes.md#question-16)). The four largest banks send half of the load. Their typical batch took 60 to 69 ms to its proposal, and 95 on noisy hosts.

**Causes.** Two limits did not follow the load, as all other ceilings do.

1. The leader proposed at most 64 KiB of a lane beyond its acknowledged end. That is 18 ms of a lane of 3.6 MB/s, and acknowledgments take about 35 ms longer than the leader's copy.
2. An owner preferred its lane only while its uplink's queue was under 4 ms. Stalling hosts cause that delay on idle links, so the two largest banks handed off 57 to 79% of their batches in noisy runs.

**Fix.** The first limit is at least 16 ms of the other lanes' rate, so an owner cannot raise its own. The second is multiplied like the other target delays.

| Change, one run each | Before | After |
|---|---|---|
| The advance: kB of prompt lanes that a block left out; a typical batch's ms to its proposal | 55 to 87; 57 to 70 | 2 to 10; 48 to 56 |
| The same, simulated with 13 voters: p99 of three seeds | 96, 97, 99 | 85, 86, 85 |
| The preference: the share that the two largest banks handed off | 64%, 18% | 46%, 6% |
| The same: the largest bank's p50 above the fifth's, in ms | 20 | 7 |

**Failed.**

| Attempt | Result |
|---|---|
| Twice the ceiling of the credit and the send window | The largest bank handed off 16%, but its p50 stayed at 109 ms. |
| A block every 7 ms, instead of 12 | p50 113 against 114, for 0.15 more cores |
| Lane data for the leader every 4 ms, instead of 2 | The leader's host saves 0.2 cores. No gain in latency showed. |
| Every commit vote at once, and quicker handoffs | 3 ms less in the commit stage, and none in all |
| CUBIC in place of the hosts' BBR | p50 124 against 119 |

**Cost.** An owner that withholds a busy lane can make the leader send that advance once to each voter: 350 kB at this rate, instead of 64 KiB. It then loses the advance, as before.

**Tests.** `a_busy_lane_is_proposed_without_waiting_for_its_acknowledgments` and `an_owner_prefers_its_lane_under_the_delays_of_stalling_hosts_only_at_a_high_rate`. Each failed without its fix.
