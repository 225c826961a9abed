# Lanes with trees

**Problem.** The [first trees](hubs-and-trees.md) had one level and at most 256 voters, convicted no equivocating leader, and had never met an exclusion under load or a slow host.

Unless stated, figures are p50 / p99 in ms of one simulated run of 3 to 7 s: 151 voters, five sites, 2,000 batches/s, 100 us for each packet.
`meridel-sim load --voters 151 --mbit 0 --packet-us 100 --hubs 25 --exclusion-interval 3` is such a run. The path without lanes had 266 / 376.

## The number of hubs, and the depth

Each child costs its parent 9.3 Mbit/s, so 50 Mbit/s allows three at most. Each other hub costs four packets a block.

| Hubs | One level: latency; busiest node's Mbit/s | Two levels above four voters a tree | Busiest tunnel, two levels |
|---|---|---|---|
| 10 | | 129 / 164; 54 | 0.35 |
| 15 | | 129 / 165; 47 | 0.43 |
| 20 | 120 / 149; 89 | 128 / 163; 50 | 0.55 |
| **25** | 121 / 149; 82 | **128 / 161; 41** | 0.62 |
| 32 | 216 / 335; 65 | | 0.98, one level |

The second level costs 8 ms and halves the bytes. 25 hubs are the fewest with a fan-out of two. The run with 32 also had trees that crossed sites, so it does not isolate the count.
With 100 voters, 25 trees have one level, and the busiest hub sent 74 Mbit/s.

## Changes, each by itself

| Change | Before | After |
|---|---|---|
| A leaf that comes to lead skips the ranges that its branch has ordered. Its lanes start at their oldest uncommitted batch, so it named committed ranges again. The hubs had dropped those, and their lanes never passed them. | 140 / 415 with an exclusion every 3 s, and a view change after each; 20 hubs | 123 / 187, none |
| Queues between the hubs lengthen the interval by twice their excess. A factor of 4 gave the same. | 151 / 339: 70 voters, packets of 200 us, processors 1.5 times slower | 132 / 241 |
| The credit allows the prepare time two block intervals. It took the work of each level for a queue, and fell to its minimum. | 360 of 1,000 batches/s on 13 voters with scheduling delays | About 1,000 |
| Hubs start with three times the send window, and allow a sender 24 KiB. A voter defers a handoff that overtakes its table. | 365 / 1,427, 625 refused: a cold start of 100 slow voters that regroup by site | 345 / 1,076, 119 refused |
| Together: the interval follows the current queue, not only the smoothed one; a leaf takes no lane for withheld, counts its last handoff as answered, and asks for grants | 345 / 1,076 | 296 / 481, none refused |
| A leaf owns a large lane. Its handoff was repeated at other hubs before it had arrived. | No receipt in 60 s for 1.7 MB on 1 Mbit/s | About 31 s |
| The owner of a large batch sends one copy, with two chunks in flight | About 31 s | Under 25 s |

Lanes keep their owner's voter index, and a node holds only those in use. Indexes by hub would have changed with each swap. Without trees, 12 schedules had the same digests before and after that change.

## On separate machines

151 machines of two cores on five sites, with two epochs in 3 s, before the last four rows above: p50 175 to 190 and p99 about 400 and 490, against 205, and 470 and 430, for 0.4.0. No node sent over 42 Mbit/s.
The worst seconds, at 737 and 852, were those in which the leader regrouped 25 to 31 parents by site under load.

A phase took 46 ms, where the simulator has about 31. It has five BLS checks in series: two aggregates on the way up, and the certificate at the hub, the parent and the leaf. A leaf used about 10 ms for each block, and 0.39 cores against 0.17.
Not tried: passing certificates and cuts down before their check. A child would then ban its correct parent for a faulty hub's message.

## What failed

- A prepare time divided by three as the only control of the interval. It settles at a queue of two intervals.
- Sending each late vote to all hubs. Trees that cross sites then sent 2.6 times the aggregates, and had 352 / 864.
- Making the handoff of a large batch wait while the origin's uplink is full, which I dropped before building it. On a full link the samples of the queue expire, and a carrier's word on its progress would let it hold a batch for minutes.
- 1,000 voters in the simulator. The run took 6.5 GB and was ended after 15 minutes, without a result, on a loaded machine. 4,096 voters have never run.

## The deletion of the path without lanes

0bb6cb79 deletes that path, 3,600 lines net, and chooses 25 hubs above 40 voters. The next commit reverts it: trees fail scenarios that relays pass.
It also deletes the tests of relays and of staging that have no counterpart, and leaves the docs unchanged. Only the simulator's tests were run on it.

With it, the tests of four known issues pass as regular tests: the censored observer, batches of 55 kB, the throttling leader, and the voter that still downloads. These tests fail:

| Test | Result at 0bb6cb79 |
|---|---|
| `handed_off_batches_are_answered_in_time_on_saturated_processors`, a known issue of relays too | A wait of 8.8 s |
| `a_slow_origin_uploads_its_batch_once`, a known issue of relays too | No receipt in 60 s, where one copy takes 38 s |
| `a_download_goes_on_although_its_fragments_are_over_a_second_apart` | No receipt in 12 s |
| `the_excess_is_refused_and_the_rate_recovers_once_the_processors_are_fast_again` | Refusals take 3.0 s, with a limit of 2 |
| `a_burst_at_the_start_of_a_lasting_overload_is_answered_in_time` | 52 of 60 batches have no answer |
| `overload_without_lanes_is_refused_and_drained`, which then has trees | Not analyzed |
| `consecutive_epoch_changes_do_not_starve_batches` | 189 batches are open at the end, with a limit of 150. None starves: p50 197, at most 334 ms. |
| `a_steady_chain_recovers_from_a_lost_handoff` | The test's fault: it expects over 100 ms for the recovery, and a leaf takes 72 |
| `a_lane_is_ordered_although_a_liar_and_a_lagging_voter_do_not_acknowledge_it` | One view change. It has no trees and passes on main; the cause is unknown. |
| `no_attack_on_the_trees_does_lasting_damage` | `slow-hubs` raises p99 4.9 times. It passes at 50b51695. |
| `no_kept_strategy_does_lasting_damage_with_trees` | `large-batch-flood` leaves 66% committed. `padded-blocks` raises p99 16 times, `small-handoff-flood` 6.7, `false-credit` 3.6 and `slow-followers` 3.4. |
| Campaign seeds 59602 and 1590 | An operation is unanswered after 5 s |
| `random_schedules_keep_every_promise` | No schedule reaches `QueueInHalt` |
| `batches_of_8_kb_are_answered_in_time_under_overload_on_slow_links` | A wait of 5.4 s. It has no trees, and failed on main then too. |

Most concern overload or large batches. Start with the answer to a leaf's handoff under overload.
