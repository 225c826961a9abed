# "No quorum" while payments settled

**Found by** a model tester, with two of seven clocks 600 s behind at f = 1. The console called those voters lagging, and advised restoring them.
`doctor` and the alert `QuorumUnreachable` used the same count. `/readyz` says nothing about the quorum.

**Cause.** The count rests on reports, and a voter with a wrong clock reports that it cannot vote. But it still votes for a block that keeps ledger time still, as a leader
with such a clock proposes, and the others accept that for 30 s. So the ledger first commits and then stops. A voter that lies about its state, or a partial partition, gives the same false count.

| Option | Result |
|---|---|
| Count voters with wrong clocks | Green for 30 s, and then a stall without a cause |
| Hide the banner while the last commit is recent | Delays a true "No quorum" by that age, and an idle ledger has no recent commit at a scrape |
| A commit after the count fell refutes the loss, until a stall | Chosen, as `QuorumMonitor`. It covers every cause. A true loss shows 1.5 s later than before, and is amber until then |
| A new `MemberState` for the clock | Released nodes and clients could not decode it |

**Fix.** `is_quorum_lost` decides for the console, the metrics, `doctor` and `node-status`. The node already had each peer's clock, and now names those far from the median.
A node whose own clock was behind also showed "Ledger time is ahead" on a healthy ledger, so that check now uses the median too.

**Tests.** `testWrongClocks` on real processes, and `a_commit_refutes_a_lost_quorum_until_the_ledger_stalls`.

**An even split.** A model tester set two of four clocks behind. Every voter then reports `lagging`, but only two are far from a node's median, so the console advised restoring the others, and `doctor` counted the correct half as faulty.
With half of the clocks far from the median, both now say that the clocks have no majority. `evenly_split_clocks_blame_no_half_and_need_no_restore` tests that.
