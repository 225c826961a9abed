# A leader on a starved host delayed every batch

**Found** on 31 hosts at 150,000 single payments a second ([question 16](../where-time-goes.md#question-16)). A run with a term of 1.5 s showed 29 leaders.
Under most of them p50 was 111 to 145 ms, and under five it was 172 to 295. Two of those five resigned, each after a second.

**Cause.** A leader resigned only if its executor was busy for 80% of the time. A starved host also stalls in verification and on the ordering thread, and its executor then idles.
The leader's own role adds 0.6 cores of packets, so a host that follows well can lead badly. And the comparison began anew in each view, so a voter that had been slow for a minute still took its turn, with the backlog of the handover.

**Fix.** Each voter reports the mean time of its verification jobs plus that of its execution jobs, and compares it with the others' all the time ([the rule](../../docs/protocol.md#slow-leaders)). One message replaces the request and its answer.

| Signal of a leader, in ms | The five slow ones | The others | The median voter |
|---|---|---|---|
| Mean verification | 7.0 to 12.7 | 0.2 to 4.2 | 0.8 to 1.9 |
| Mean execution | 22 to 43 | 4 to 18 | 6 to 21 |

The thresholds come from a replay of that run's measurements, with these results:

| Factor; margin in ms; windows | Slow leaders that resign, after ms | Others that resign |
|---|---|---|
| **2; 15; 3** | 0, 323, 424, 590 | 0 |
| 2; 15; 2 | All five, within 332 | 4 |
| 2; 10; 3 | All five, within 451 | 2 |
| 2; 20; 3 | 226, 323, 424, 796 | 0 |

A needless resignation costs a gap of 30 to 90 ms and a p99 of 190 to 300 ms for the next 0.4 s, so the rule prefers to miss the mildest case.
The first version timed an execution from its parent's result. A voter's queued jobs overlap, so that hid a late thread, and the second test below failed. It now counts from the job's issue.

**Gain.** With a term of 2.5 s, one run each: 143 / 357 ms without any resignation, and 124 / 351 with the rule. The two leaders that resigned had led for 0.4 and 0.9 s. Those times and the backlogs still fill the slowest 1%.

**Cost.** Three bytes to each voter every 100 ms, within other packets. Liars that can delay a correct leader's verification by 15 ms, and by as much as it takes the others, make it resign.
That needs a load whose blocks exceed 32 KiB, and their waste budgets bound it. A turn that is passed counts as a view, and costs one more exchange of timeouts.

**Tests.** `a_slow_leader_resigns_although_it_keeps_up_with_the_load` and `a_slow_voter_passes_its_turn_without_ordering_a_block`. Both failed on the earlier rule.

**Not fixed.** On other machines, the largest bank's node followed well and still led for 0.5 to 1.1 s before it resigned ([question 17](../where-time-goes.md#question-17)).
