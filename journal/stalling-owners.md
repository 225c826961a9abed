# Owners and carriers that stall or withhold

**Problem.** An owner sends lane data to the leader at once, and to the others with its next vote. If it pauses in between, every voter waits for that range, and so do all later blocks.
In every run on 31 machines, one to three hosts paused for 20 to 100 ms at a time ([where-time-goes.md](where-time-goes.md)). The largest bank also handed 77 to 85% of its batches to other lanes, those hosts' too, while its link was idle.

Figures are simulated, in ms, at peak load on five sites, with four seeds of [tail runs](../docs/simulation.md#tail-runs).

## Hosts that pause

| Design | Three hosts pause three times a second, for 25 ms or more: the other banks' p99; longest wait | Every host pauses five times a second, for 3 ms or more: p99 |
|---|---|---|
| Before | 94-114; 135-229 | 85-88, and 157 in one seed |
| No handoff to a stalling voter | 104-109; 135-137 | |
| **Also no optimistic range of its lane** | 81-106; 87-135 | 84-85, and 144 |
| The same, if one stall suffices | | 100-106, and 145: **worse**, because such a lane takes 45 ms longer for 3 s |
| `lane_broadcast`, with or without the rule on ranges | 81-84; 87-90 | 84-86, and 144 |

A stall is measured against the median time of the voters' last packets, so it needs no message, f liars cannot feign it for another, and a node's own pause marks nobody.
The first two stalls of a host still delay the ledger. `lane_broadcast` covers those, but sends to all voters every 5 ms instead of once a block. In the prototype that cost 22% more processor time, for a p99 of 89 instead of 101. [Five sites](where-time-goes.md#question-4) did not confirm it, so it was deleted. Commit 759a4c6 has it.

## The own lane first

An origin handed off once its lane was 15 KiB longer than a near one, or 25 KiB longer than a far one. That fits 100 Mbit/s, and is 1 ms of a large bank's load at 100,000 batches/s.
The margin is now a window that grows while the uplink's median queue is under 4 ms. The bytes of 100,000 batches/s on 2 Gbit/s, in the second second of one run:

| | Handed off | p50 / p99 |
|---|---|---|
| Fixed margins | 63% | 98 / 157 |
| The own lane's margin follows its queue | 36% | 83 / 117 |
| The margin of far lanes follows the load too | 33% | 82 / 109 |

On 100 Mbit/s, peak load and 92% from one bank are unchanged: 83 / 99 and 84 / 108.

## Withheld ranges under running load

Seven owners flood their lanes and omit seven correct voters. They acknowledge each other's lanes but do not vote, so each certificate needs the omitted voters' pulls.
Those waited 20 ms for data that never came, and exhausted what their site's few sources would serve. The omitted voters fell behind, and handed their batches to the hostile lanes, which looked empty to them.

| | p99 | Longest wait |
|---|---|---|
| Before | 464-1,165 | 1,010-2,551 |
| A lane that had to be pulled is pulled after 4 ms, and gets no handoffs | 407-770 | 735-1,206 |
| Sources serve 12 copies of the ledger's traffic in all, not 4 | 244-409 | 351-716 |

Not built: counting only the acknowledgments of voters that vote in time. The omitted voters are late too, so the leader would be left without a quorum of them.

With 12 copies a withholding owner could serve all pulls itself, so the leader never saw them and kept proposing its lane early: 100 pulls instead of under 10 in `a_lane_that_only_the_leader_gets_is_proposed_rarely`. A range is no longer pulled from its owner.

## Against the strategies

All 42 ran on one seed beside 0.4.0, and those over 1.2 times on up to six more. p99 in ms:

| Strategy | 0.4.0 | Now |
|---|---|---|
| `forged-forward-flood` without its exclusions, so that both have the same leaders and victims | 890-957 | 970-1,813 with the own lane's margin at any load; 752-1,120 once it needs a high rate, and ends when the lane is late |
| `forged-forward-flood` as kept, under the shuffled order of leaders | 711-1,592 | **1,116-3,843** |
| `lanes-to-leader` | 416-635 | 419-707 |
| `throttled-lanes` | 331-340 | 298-310 |

**The second row** is [fixed below](#a-leader-that-floods-or-omits-an-owner). A flooding leader is never throttled. Its statuses to the victim wait behind the flood, so the victim's lane does not reach it, and the victim sees commits so late that its handoff window falls to 512 bytes.
Each such leader lasts until the victim's handover, about 1 s. It was 1,282-2,792 before these changes, with the shuffle. A floor of 32 KiB for the handoff window gave 1,116-2,585, and was not kept for lack of runs on slow links. Serving 4 copies instead of 12 gave 2,738-4,724.

A last run of all strategies, on one seed, had three over 1.2 times: `forged-forward-flood` (4,629 against 1,592), `lane-restarts` (134 against 101) and `lanes-to-leader` (558 against 428).

## A leader that floods or omits an owner

To its victim, a flooding leader is one that sends nothing: no cut, no vote and no status, so the victim's lane never reaches it. The floods of the other faulty members get them throttled, so the victims also need each other's votes.
Throttling the leader would only make that permanent. Each change below was added to those above it. `forged-forward-flood`, 4 s, in ms, one run of each seed:

| Change | p99 | Longest wait |
|---|---|---|
| None (seed 0) | 3,509 | 5,207 |
| The victim hands off its batches once the own lane is late while it pulls whole blocks | 2,632 | 2,833 |
| It requests no handover while other lanes serve it. Each one cost it a catch-up, and brought the next flooding leader. | 703-736 | 2,258-3,863 |
| The bypass outlasts a view, and also starts after 1.25 timeouts of waiting work | 401-703 | 1,208-3,604 |
| It grants no handoffs, since victims chose each other's short lanes. Its handoff window stays at 64 KiB. Once it has timed out, pulls no longer delay its catch-up. | 532-1,666 | 675-1,913 |
| **Catch-up sends only a recent certificate to a voter that holds its block**, not a page of entries | **500-667** | **680-773** |

**Failed.** A bypass whenever the own lane is late hid the delay from the timers: `padding-leader` kept its view in one of six seeds, and the sixth second's p99 was 2.8 to 4.5 times the fault-free one in five.

The search then found that voters without cuts bypassed lanes that still committed, and were left with faulty carriers: a p99 of 1,089 to 1,448 with 9 voters, against 189 to 355 before.
The early bypass now needs an own batch that is late and no recent commit of the own lane, and any bypass ends once a cut names that lane. Those findings then had 190 to 443, and the flood 566 to 615.
At 9294b49 the longest waits of three seeds were 719, 1,071 and 2,277. The last was not traced, so the known issue stays.

`padding-leader` also passed `no_kept_strategy_does_lasting_damage` by chance, since at 3 batches/s an owner needs seconds to collect half a timeout of overdue time. A quarter now suffices. Carrying half of that time into the next view gained nothing.

## Distant sites

The margin of the own lane and the optimistic range were bytes that suit a round trip of 30 ms. With 60 ms on every link, the busiest bank handed off at peak load, which added a delay, and in a storm sometimes a view.

| 31 voters, 60 ms, in ms | Fault-free p99; longest wait | Storm with silent liars: longest wait of the other banks |
|---|---|---|
| Before | 369; 454 | 563 |
| The margin grows with the round trip | 342; 359 | 619: a new leader has no acknowledgments yet, so its first block took 16 KiB of that lane |
| **The optimistic range too** | 289; 290 | 503 |
