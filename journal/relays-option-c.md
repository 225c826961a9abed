# Trees are deleted, and the relays repaired

**Problem.** Above 64 voters the path through the leader missed its targets, and [hubs and trees](hubs-and-trees.md) were built to replace it. They were to do so only after beating it on 151 machines, under churn and with f silent voters.

| 151 machines, five sites, 2,000 batches/s ([questions 8 and 11](where-time-goes.md)) | Trees | Relays of 0.4.0 |
|---|---|---|
| p99 under churn in four rounds, ms | 406, 532, 943, 518 | 474, 435, 758, 653 |
| p50 in the same rounds | 175, 193, 286, 257 | 206, 206, 296, 275 |
| The busiest node's Mbit/s | 40 to 42 | 90 to 120 |
| p99 with 37 frozen voters | 715; then 15,188 with 125 unanswered | 2,425 |

**Decision.** Trees lost, so both paths stay, and the second is repaired. 766001fb is the last commit with trees. The simulator's cost of a packet, its frozen voters and forged aggregates remain from that work, and so does
[the forwarding of large batches](large-batch-trees.md). The repair keeps what made the relays robust: no node holds a table, each message names its own route, and the leader's certificate still follows on that route. A failed shortcut thus costs two hops, and needs no repair.

## Where the time went

All figures below are simulated, with 151 voters on five sites, 2,000 batches/s, no link limit and 100 us for each packet, in one run each. Latencies are p50 / p99 in ms.

| Mean ms of a median batch | To its proposal | Prepare votes | Commit votes | To its receipt | Total |
|---|---|---|---|---|---|
| Before | 67 | 59 | 84 | 58 | 268 |
| Blocks overlap | 32 | 41 | 81 | 58 | 212 |
| And relays build the certificates | 30 | 41 | 62 | 54 | 186 |
| And nodes know their sites | 29 | 26 | 33 | 25 | 112 |

**The largest cause was in no design.** The first ping on each connection waited behind 150 others, and gave 130 ms instead of 30. The next came up to 7.5 s later, and 50 s at 1,000 voters. Until then groups spanned sites.
So a cluster that has run for longer gains less than this table shows, and so does one whose sites have consecutive members. My first fix pinged the peers that had one sample, and gained nothing: the jump in round trips had already caused a second ping inside the burst.

## Each change by itself

An exclusion every 2 s, for 5 s. Each row takes one change away from the full set.

| | p50 / p99 | The busiest node's Mbit/s | Kept |
|---|---|---|---|
| Before | 262 / 491 | 65 | |
| **All changes** | **110 / 206** | 45 to 49 | |
| Without the second ping and the reports of sites | 174 / 351 | | yes |
| Without the exchange of aggregates between relays | 148 / 287 | | yes |
| Without overlap | 152 / 266 | | yes |
| With an epoch's first block sent directly | 110 / 218 | 48 | yes |
| With turns among only four voters of a group, from the first in each epoch | 110 / 206 | 101 | yes |
| With 5 relays instead of 12 | 141 / 271 | 108 | no |
| With a block budget that grows fourfold | 111 / 206; the first second 130 instead of 164 | 46 | no: untested on slow links |

The model had promised 143 / 265, and the simulator gave trees 131 / 160 without churn, against 112 / 129 now. **The cost** is four times the blocks: a mean node uses 0.22 cores instead of 0.08, and has 690 packets a second instead of 300.
The interval follows the prepare time, so busy processors get fewer blocks. A leader still sends 12 copies, 107 Mbit/s, for as long as it leads.

| The first 37 followers freeze | The longest wait in ms |
|---|---|
| **All changes** | **422 to 456** |
| Without the signers of certificates as a sign of activity | 908 |
| With repairs through another member of the silent group | 1,187, and 70 refusals |
| With certificates on new routes, instead of their block's | 453. Kept, because two relays of one group send overlapping aggregates. |

With 37 random voters frozen the longest wait fell from 4,398 ms and a view change to 328 and 524 ms, in two versions, without one. A frozen leader costs 1,647 instead of 2,055 ms.

300 voters without a fault, for 3 s, have 145 / 305 instead of 317 / 488, and 143 / 176 after the first second. Their leader sends 159 Mbit/s.
A run of 2 s with 1,000 voters did not finish in 25 minutes on a shared host, so that size is unmeasured.

**On 151 machines** ([question 15](where-time-goes.md#question-15)), p99 under churn was 722, 546 and 514 ms against 995, 1,168 and 920 for 0.4.0, and the busiest node sent 19 to 26 Mbit/s against 114 to 120.
With 37 frozen voters the longest wait was 675 and 774 ms, against 1,380. The median, 211 to 242 against 302 to 340, is twice the simulator's.

On real processes, 31 voters with `vote_routing = "relays"` on five emulated sites at 500 batches/s had a p50 of 75 to 81 ms in seven runs, against 121 in two. Their p99 was 86, 87, 87, 145, 177, 222 and 1,651, against 219 and 220.
The host had three times as many runnable threads as cores, and I did not trace the slow seconds.

## Attacks

`strategies/*relays*.json`, with 25 of 101 voters, 300 batches/s and 4 s, before the fixes below. The fault-free p99 is 112 ms. No run changed its view.

| Relays that | p99 | The longest wait |
|---|---|---|
| fall silent; pass on no block | 171; 181 | 188; 228 |
| drop their aggregates; withhold them from the leader alone | 160; 113 | 211; 126 |
| forge aggregates; forge them for the other relays alone | 157; 219 | 191; 229 |
| drop certificates; omit a third of their group; forge blocks | 210; 215; 264 | 355; 310; 570 |
| delay everything by 40 ms | 159 | 183 |

With all five relays of 31 voters delaying, p50 is 267 ms instead of about 80 until the turn ends. Nothing detects a relay that stays below the repair timer.

## What failed

- **A repair through a relay at another site was repaired again before it could arrive,** and the working relay was blamed. Repairs now get a round trip more.
- **Keeping to proven relays for the whole view** kept slow ones too. That now ends after 32 blocks, and twice as many after each further repair.
- **Lost prepare certificates were never repeated,** because each new prepare certificate postponed the repair. With overlap those never pause. Only a commit postpones it now.
- **Commit certificates took the same relay for 16 blocks,** and no vote shows their loss. Each now takes another.
- **A leader that sent each voter one message in 569 ms got blocks committed,** because relays need only one, and so kept its view longer: the longest wait rose from 2.0 to 2.3 s, and in one run to 2.9. Each following faulty leader
  cost two timeouts, one of them as the collector of timeouts. A second collector, f views later, brought the wait to 1.6 s.
- **A motion in an epoch's first blocks closed it before the origins had handed off again.** Inline items now wait for the first certificate. The backlog then swings between 70 and 183 batches in each epoch, so
  `consecutive_epoch_changes_do_not_starve_batches` now limits its mean over a second to 150, instead of one sample.

## The known issues without lanes

None has ended. Their tests depend on the seed, so each was run with many, before and after.

| Case | Before | After |
|---|---|---|
| Batches of 55 kB for 30 s: seeds with a wait over 5 s | 10 of 10 | 9 of 10. The test now runs one such seed, instead of four of 10 s. |
| Staged files on 10 Mbit/s: seeds with refusals | 4 of 25 | 4 of 25 |
| The same on 2 Mbit/s | 28 of 85 | 4 of 85 |
| Of the other seeds, those whose last file has not committed after 175 s | 2 of 57 | 4 of 81 |

The last row was not known before, and now has a test and a row of its own. In the run that I traced, each new leader began the download again. The median is about two minutes, before and after.

**A padding leader is still replaced once it delays batches.** With 13 voters on 20 Mbit/s, the 2.4 Mbit/s of `padding-leader` tripled p99 to about 500 ms, and cost the leader its view. With overlap p99 is 151 ms, 1.3 times the usual,
and the leader stays. From twice to ten times that padding, all three faulty leaders were replaced in each of ten runs. `a_padding_leader_is_replaced_without_lanes` therefore now pads twice and four times as much, with the default settings.

## Not built

- **A second level of relays.** One level of five lost 31 ms. Two would halve the leader's bytes, but one failure would silence a whole site, and trees failed at such repairs.
- **Signed complaints through the relays.** After a frozen leader, 46 of 150 voters complained. The first did so at 661 ms and the 38th at 803, which is their timers, and the timeouts followed within 30 ms. So no route can save more than that at 151 voters.
  The model expects 200 ms at 1,000.
