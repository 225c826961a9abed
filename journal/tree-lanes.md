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
