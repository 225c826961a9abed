# A search for strategies of faulty members

## Problem

One faulty voter could stop the ledger with handover requests, and a leader could keep its view with padding. A million
schedules had shown neither: each scripted liar did what its author had thought of, alone, and the checks asked only for
safety and eventual progress. All figures below are simulated unless they say otherwise, and labels are model-labelled.

## Design

- **Rules, not scripts.** A strategy is up to six rules and a placement. A rule filters one kind of message or sends one,
  and no rule knows an attack. The same value is an `Interceptor` in the simulator and in a real node.
- **One finding for each set of actions.** With one ranked population, the first strong attack would fill it with copies
  that carry idle rules. So each improvement loses the rules that add nothing, and parents are drawn by action name.
- **Fitness** first used p50 and p99. In a 4 s run one silent leader decides p99 (4.7 times), so every way to lose a view
  looked alike. The p99 of the median second separates lasting damage from a pause.
- **Floods dominated the time.** With 100 Mbit/s for each faulty member, six threads made 3 evaluations a second, mostly
  hashing read markers. Making the budget a mutated field, and drawing parents in inverse proportion to their simulated
  processor time, gave 7. Runs without floods give 15 to 30.

## On the old replica

Commits 518a837 and dabe766 have the search with the pacemaker and mempool of 0.1.0. Every run has seed 0, `--mbit 0` and `--drain 1`.
A count is the end of the generation that found the strategy.

| Run | Commit | Options | Start | Result |
|---|---|---|---|---|
| 1 | 518a837 | `--voters 9 --rate 200 --duration 4` | random | 184: handover requests, 19 view changes. 330: **one abandoned block of 4 MB**, p99 25 times. 3,411: with three more rules, 14% commit. |
| 2 | 518a837 | `--voters 31 --rate 10 --duration 3 --without batch,markers,send-proposal,pad,replay,repeat` | random | 1,316: a handover request at each view change, 32 view changes. Seven silent leaders fill the 3 s, and hide the rest. |
| 3 | 518a837 | as 2, with `--duration 10`, and also without `incoming,delay,throttle,distort,forge,route,send-vote` | that finding | 1,306: **nothing commits**, 284 view changes (`handover-requests.json`) |
| 4 | 518a837 | `--voters 4 --rate 200 --duration 6 --without batch,send-proposal,pad-outgoing,replay,repeat,handover` | random | No padding leader in 6,098 |
| 5 | dabe766 | as 4, with `--voters 9 --duration 5` | random | 1,104: a leader throttles forwards, feeds itself read markers, and keeps its view. 91% commit, p99 18 times. |
| 6 | dabe766 | `--voters 4 --rate 200 --duration 6 --without batch,send-proposal,outgoing,replay,repeat,handover,delay,drop` | two findings of 5 | 3,453: **throttle and pad each forward, 22% commit** (`padding-leader.json`) |

Only the abandoned block and the weak form of the handover attack came from an unrestricted search. The full forms needed runs
whose actions were narrowed by someone who knew the faults. After run 4, a strategy written without the search showed that the rules can express
the padding leader, and that neither of its two rules gains much alone. Commit dabe766 then added the mutation that gives a rule's
messages a second action. So these runs show that the search composes the attacks, and not that it would have found them unaided.

The search also found a panic in the adversary itself, and a leader that keeps its view while it throttles a few banks, without padding.

## On the new replica

| Search | Evaluations |
|---|---|
| `--voters 9 --rate 500 --mbit 30`, seed 0, on the first flow control | 588 |
| `--voters 9 --rate 300 --mbit 30`, seed 0 | 1,596 |
| `--voters 4 --rate 300 --mbit 20`, seed 4 | 2,639 |
| `--voters 7 --rate 300 --mbit 0`, seed 7 | 1,510 |
| `--voters 9 --rate 300 --mbit 100`, seed 9, on b2816e7, after the changes below | 855 |

One simulated second of 31 voters at peak takes about a second, so findings were only confirmed there, on five sites with 100 Mbit/s.
`history-requests`, `slow-followers`, `silent-relays` and `read-marker-flood` are findings reduced or varied outside the search to isolate a cause.

| Finding | Cause | Change | Before | After |
|---|---|---|---|---|
| Any lost view, even a dead leader's | The backlog made each successor look slow | Work under a backlog is judged by its share, and the timer for it backs off | 3 view changes a second for good | recovers |
| Seven silent relays; most floods too, because they fill the member's own link | A voter without one block votes on no later one, and one honest complaint joins f faulty ones | Voters pull the block from designated peers | 79% commit, 7 view changes | 98%, none |
| Followers 90 ms late | A pull takes 2.8 round trips, and the block window grew only below 2.5. Their silence counted against honest relays. | 3.5 round trips; blame only a relay that loses most recipients; 16 blocks a turn | 89%, p99 7.6 times | 100%, 1.6 |
| Requests for the history | Responses filled the relays' links | Catch-up gets an eighth of a link that sends blocks | 85%, median second 9.5 times | 100%, 1.2 |
| Seven adjacent silent leaders | A timeout each | Skip up to f - 1 views from the second failure on | p99 4.0 s in an 8 s run | 1.2 to 2.0 s |

Wrong guesses:

- **That pulls add load on full links.** Nearly all of them are duplicates there, so three gates were tried: on recent deliveries, on observed
  duplicates, and on the ledger's rate. The last was compared on three seeds of 6 s at 50 Mbit/s: 8,700 to 8,900 receipts and no view change
  with ungated pulls, 7,800 to 7,900 and three with the gate, 7,500 to 8,100 and three or four without pulls. A pull uses an idle follower's link. No gate stayed.
- **Rating relays at an earlier checkpoint** made every case worse. Its timer started at the acknowledgment from the leader's own site, before any other could vote.
- **Withholding bulk from a peer with a queue** changed little: the full links were the honest relays'.

## What remains

Commit b2816e7, 31 voters, 15 s from the start of the strategy, one run each. The fault-free p99 is 110 ms.
Runs of 90 s did not finish in the time that they were given. In 15 s, a single pause delays six times the share of the batches.

| Strategy | Committed | p99 | Median second | Cause |
|---|---|---|---|---|
| `overdue-batch-flood`, `read-marker-flood`, `large-batch-flood` | 100% | 1.2 to 2.1 times | 1.0 to 1.3 times | |
| `padded-blocks`, `abandoned-large-blocks` | 96%, 94% | 1.8 s | 1.0, 1.1 | Two or more timeouts before a skip leaves the faulty leaders |
| `forged-batch-flood` | 97% | 0.9 s | 5.6 | Not traced. No view changes. |
| `small-batch-flood` | 91% | 1.2 s | 10.3 | Valid batches get an equal share of a full link, so the busiest honest bank queues |
| `throttled-forwards` | 82% | 2.0 s | 11.8 | Each leader delays too few banks for f + 1 complaints, and a handover skips no view |

On real processes (9 voters, 200 batches/s, five sites, 20 s, a shared machine), `handover-requests` and `padding-leader` each left 99.9% or
more of the load and a p99 within 1.1 times. The padding leader's longest wait was 954 ms.

**`small-batch-flood` is far worse on real processes, and is not fixed.** With 31 voters on 100 Mbit/s, on a heavily shared machine, 46% of the honest load had
no receipt in 40 s, with 77 view changes, and 22,539 operations stayed unanswered. The simulator gives 94% and 9 view changes in 20 s. The history had no violation.

| Tried on real processes | Result |
|---|---|
| The same voters without the flood | All served, p99 264 ms |
| `min_view_timeout_ms=900` | An honest leader still commits only about 700 batches/s, so the timers are not the cause |
| Refunding a peer's forwards only up to 128 KiB and twice what its bank lately had committed | 48% without a receipt, 45 view changes in 20 s. Not kept. |
| That, with a burst of 192 KiB instead of 1 MiB | No better, on a machine too busy to compare |

By reading, each new leader takes 5 MiB from every flooding peer, which is 3 s of its link. Limiting that was not enough. Untested
suspects are the clients' repeats at other nodes, and the flood's delay of the acknowledgments from which a leader estimates its link.

On 31 separate machines the last variant did help. With the limited refund and a burst of 256 KiB, two runs of 50 s ended in views 21 and 26 with 410,000 and 357,000
entries, against views 84 and 56 with 198,000 and 326,000. Those counts include the flood's own batches, and about ten views of the start. It was not kept:
with it, `excluded_members_cannot_fill_the_mempool_of_a_follower_or_the_leader` fails, because a correct follower's own batches are late. By reading, the follower is
throttled for the copies that hostile members gave both it and the leader. A next attempt needs credit that the leader grants before a peer sends, not a debt afterwards.

## On lanes

The sections above describe payload through the leader. `silent-relays` became `ignored-pulls`, and `throttled-forwards` became `throttled-lanes`.
The floods now use handoffs or the member's own lane. The other new files were written from the rules of the data path, apart from four findings below.

- **A rule streams its own lane.** Feeding the member's replica would obey credit and windows. The cost is that the faulty replica lacks that lane and pulls it, so it votes late.
- **The first version of that did nothing to a quorum.** With f voters omitted, the lane had n - f - 1 acknowledgments, because the owner's replica acknowledged its own,
  real lane. `withheld-ranges` gave 168 pulls and a p99 of 107 ms in 4 s. With the owner's acknowledgment it gave 2,312 and 270 ms. A test now requires such batches to commit.
- **Wrong guess: that a flood which leaves p99 at 95 ms is not acting.** `ignored-credit` has 24 Mbit/s of its batches committed.
- **A missing batch in a pull response** cannot pass once ranges are checked by their length, so `false-pull-responses` now reverses the batches. The table has the older form.

`crates/sim/run strategy strategies/*.json --duration 10 --drain 3`: 31 voters, five sites, 100 Mbit/s, peak load, one run each. The fault-free p99 is 90 ms.
A cell has the committed share and p99 in ms. The last two columns are of bdfc7b9, which bounds cuts and pulls and charges junk to its sender.

| Strategy | c11540b | bdfc7b9 | Median second, times fault-free | View changes |
|---|---|---|---|---|
| `throttled-commit-votes` |  | 100%, 82 | 0.9 | 0 |
| `false-credit` | 100%, 88 | 100%, 87 | 1.0 | 0 |
| `delayed-handoffs` | 100%, 92 | 100%, 91 | 1.0 | 0 |
| `dropped-handoffs` | 100%, 92 | 100%, 91 | 1.0 | 0 |
| `pull-flood` | 100%, 95 | 100%, 91 | 1.0 | 0 |
| `false-statuses` | 100%, 93 | 100%, 93 | 1.0 | 0 |
| `forged-lanes` | 100%, 96 | 100%, 94 | 1.0 | 0 |
| `ignored-credit` | 100%, 95 | 100%, 94 | 1.1 | 0 |
| `duplicate-lanes` | 100%, 96 | 100%, 95 | 1.1 | 0 |
| `orphan-lanes` | 100%, 97 | 100%, 95 | 1.1 | 0 |
| `history-requests` | 100%, 99 | 100%, 96 | 1.1 | 0 |
| `overdue-batch-flood` | 100%, 96 | 100%, 96 | 1.1 | 0 |
| `slow-followers` | 100%, 98 | 100%, 97 | 1.1 | 0 |
| `large-lane-flood` | 100%, 105 | 100%, 104 | 1.1 | 0 |
| `two-lane-versions` | 100%, 143 | 100%, 143 | 1.6 | 0 |
| `ignored-pulls` | 100%, 142 | 100%, 145 | 1.5 | 0 |
| `false-pull-responses` | 100%, 142 | 100%, 148 | 1.6 | 0 |
| `read-marker-flood` | 100%, 177 | 100%, 168 | 1.9 | 7 |
| `lane-restarts` | 87%, 1,760 | 100%, 176 | 1.0 | 0 |
| `committed-batch-lanes` | 100%, 395 | 100%, 200 | 1.0 | 0 |
| `throttled-lanes` | 100%, 287 | 100%, 283 | 3.1 | 7 |
| `handover-requests` | 100%, 303 | 100%, 291 | 1.5 | 19 |
| `withheld-ranges` | 99%, 308 | 99%, 345 | 4.0 | 0 |
| `lanes-to-leader` | 100%, 421 | 100%, 384 | 1.0 | 1 |
| `padding-leader` | 100%, 394 | 100%, 393 | 1.0 | 7 |
| `abandoned-large-blocks` | 100%, 598 | 100%, 594 | 1.1 | 7 |
| `distorted-statuses` | 100%, 949 | 100%, 716 | 1.0 | 7 |
| `truncated-cuts` | 100%, 730 | 100%, 765 | 8.5 | 0 |
| `small-handoff-flood` | 99%, 581 | 98%, 818 | 9.7 | 0 |
| `forged-batch-flood` | 100%, 1,539 | 100%, 852 | 1.6 | 7 |
| `silent-leaders` | 100%, 1,834 | 100%, 1,836 | 1.0 | 7 |
| `padded-blocks` | 100%, 1,875 | 100%, 1,902 | 1.0 | 7 |
| `small-batch-flood` | 100%, 1,898 | 100%, 1,947 | 1.1 | 7 |
| `false-cut-ranges` | 98%, 2,977 | 99%, 2,550 | 1.3 | 7 |
| `large-batch-flood` | 93%, 1,834 | 94%, 3,067 | 32.2 | 23 |
| `handoff-flood` | 94%, 1,745 | 91%, 3,526 | 36.5 | 1 |

Seven view changes with a median second near 1 are seven adjacent faulty leaders, whose pause decides p99 in so short a run. The lasting damage comes from
handoff floods, which a correct carrier multiplies by n - 1, and from a leader whose cuts fail for only f voters (`truncated-cuts`), who are too few to replace it.

| Search, before bdfc7b9, with `--duration 4 --drain 1` | Evaluations | Kept, with its result in the search |
|---|---|---|
| `--voters 9 --rate 300 --mbit 30`, seed 0 | 609 | `committed-batch-lanes`: 74% commit. `small-handoff-flood`: p99 2.0 s. `distorted-statuses`: 643 ms |
| `--voters 5 --rate 200 --mbit 30 --without handoff-`, seed 5 | 2,036 | `throttled-commit-votes`: one leader keeps its view while p99 is 2.9 s. It does nothing at 31 voters |

Neither search violated a check.

## Faulty leaders and withheld ranges

`--duration 6 --drain 2`, 31 voters, 100 Mbit/s, peak load, seed 0, one run each. A cell has the committed share and p99 in ms.
The second column also has the other changes of the same hour, chiefly to handoffs.

| Strategy | 12756b8 | With the rules below | View changes |
|---|---|---|---|
| `truncated-cuts` | 100%, 747 | 100%, 107 | 0 |
| `withheld-ranges` | 99%, 252; 75 refused; worst bank 1,031 | 99%, 227; worst bank 685 | 0 |
| `padding-leader` | 100%, 423 | 100%, 430 | 7 |
| `abandoned-large-blocks` | 100%, 624 | 100%, 527 | 7 |
| `distorted-statuses` | 100%, 982 | 100%, 829 | 7 |
| `silent-leaders` | 100%, 1,866 | 100%, 1,174 | 7 |
| `padded-blocks` | 100%, 1,945 | 100%, 1,257 | 7 |
| `small-batch-flood` | 100%, 1,944 | 100%, 1,345 | 7 |
| `false-cut-ranges` | 99%, 2,677 | 100%, 1,345 | 7 |
| `forged-batch-flood` | 99%, 1,466 | 100%, **1,845** | 12, before 7 |

| Rule | Gain | What a member gains by it |
|---|---|---|
| After a false cut whose ranges were all held, the view's blocks are pulled whole and in parallel | `truncated-cuts`, above. One pull in each round trip could not follow three blocks. | Only the leader can trigger it, and it could send no cut instead. |
| Sources rank by recent failures, 32 blocks are pulled at once, and catch-up waits for an open pull. Measured together. | `withheld-ranges`, 3 s: no page and no refusal. A page of 256 KiB had left the voter detached. | A leader delays one catch-up request by a timeout. |
| A node that is detached with a ledger under 2 s old admits batches | Not measured alone; a scenario shows it | Nothing: the outbox's limits apply. |
| A commit extends the timer only to 1.25 timeouts from the oldest block | `throttled-commit-votes`, 5 voters: waits of 3.2 s became a p99 of 397 ms | A leader can still stay just within that. |
| Overdue time fades instead of restarting, and half a timeout of it requests a handover | `padding-leader`, 13 voters, six seeds: the sixth second's p99 was up to 656 ms, and is up to 106 | Handovers keep their budget. Three voters on 5 Mbit/s, below the ledger's rate, caused one in 8 s instead of none. |
| After a failed view, f leaders get a reduced limit and add no backoff, and every voter expects their first block | About 140 ms for each silent leader instead of 250 | A leader that sends a first block, and lets it fail, still costs the commit timeout. |
| The delay of watched batches restarts in each view | After a pause the first cut carried a batch of each debtor, and took 250 ms on 20 Mbit/s. Three silent leaders of 31 on 10 Mbit/s: 10 view changes and 3.4 s became 3 and 1.0 s. | One more delay for each view, 68 ms for a usual batch. |

**Seven adjacent silent leaders do not cost under 500 ms.** The first takes 300 ms and the last commit 90, and each view between needs its limit and two message delays.
`forged-batch-flood` became worse on all of three seeds, the last two in runs of 4 s: 1,466, 952 and 1,412 ms became 1,845, 1,524 and 1,452. By a trace of complaints, its leaders' links are full only
part of the time, so a leader that is kept for longer commits something, and the first correct leader is replaced too.

| Design that failed | Result |
|---|---|
| A fixed reduced limit of an eighth of the timeout and a block interval | 1,052 ms for `silent-leaders`, but two correct leaders were replaced on 10 Mbit/s, and `abandoned-large-blocks` rose to 1,108. |
| Adding the time from the own timeout to the next view | It is 19 ms on 100 Mbit/s and 22 to 30 on slow links, so it does not show what a first cut takes. The limit now uses the leaders' median wait for a first cut, and is off if that is long. |
| Skipping five views after the second failure | 600 ms with the fixed limit. It helps only against adjacent leaders, lengthens every other run, and lets faulty pairs pass over correct leaders. Not kept. |
| A complaint about a false cut | f complaints change nothing, and a block that voters can fetch whole should commit. |
| A turn of 500 ms instead of 1 s before a handover | No change by itself: the owners' requests came late. |
| Catch-up without delay while the new leader's cut is deferred | No gain for `forged-batch-flood`. |
| A reduced commit timeout too | No gain for `forged-batch-flood`, and a correct leader was replaced under overload on 10 Mbit/s. |

With 31 voters on 20 Mbit/s, three silent leaders still cost a fourth view, with or without the reduced limit.
