# Bugs found by the simulator

The simulator was written against the replica's interface before the replica existed. In its first 2,000
schedules it found no fork, lost receipt or false exclusion, and it has found none since. Every replica bug below
cost progress. Seeds apply to the commit of their time: any change to the code or to the draws renumbers them.

## Replica

| # | Symptom | Found by | Cause | Fix |
|---|---|---|---|---|
| 1 | A read at one node was never answered, while its marker committed again and again | `Progress`, twins, 2 of 2,000 | The leader sent that node no proposals. It learned of commits from history pages, which hold no read markers | Peers keep the headers and markers of the last 512 committed blocks, and serve them in catch-up |
| 2 | `mempool_count` stayed above 0 for good | `Progress`, 33 of 2,000 | Work forwarded to a node that had stopped leading was never dropped | Dropped after 2 s; its sender still holds it |
| 3 | No block got a vote after all clocks were corrected | `Progress`, shared clock error, about 120 of 40,000 | Ledger time was ahead and cannot decrease, so every block was too far from every clock | A block may keep its parent's time if that is ahead of the clock |
| 4 | A repaired node marked a data loss again at a plain restart; with a second mark the cluster stopped | `Progress`, 2 of 40,000 | Peers still held its timeout from before the loss, and a repaired disk never regains timeouts | Such a timeout counts only if the disk has no certificate of a later view |
| 5 | A restarting node waited for ever although a quorum answered | `Progress`, 1 of 40,000 | It kept each peer's first answer. That peer had claimed an unsynced certificate and lost it in a crash | Keep the lowest answer |
| 6 | One liar stopped the cluster | `Progress`, lying server that withholds votes, 1 of 40,000 | The liar alone had a commit certificate, and gave one node the certificate without the entries. That node could not vote, and would not pass the certificate on until it had them | Serve the certificate to any peer that holds the block |
| 7 | Bug 1 again, with more than 16 reads waiting | `Progress`, 1 of 250,000 | My fix asked for 16 arbitrary markers, and only the oldest is forced on a censoring leader | Ask for the oldest |
| 8 | A node complained about a correct leader for many seconds | `Progress`, 1 of 250,000 | A queue of batches whose date window had closed lost one batch per view timeout | Recheck the whole queue |
| 9 | A recovery order was undone 60 ms later | A runbook on real processes, **not** the simulator | Peers' witnesses set a new mark | The order is logged, and suppresses witnesses until the repair is complete |
| 10 | 37 consecutive slow leaders of 151 stalled the ledger for 123 s | A script, after reading the backoff | The timeout doubled every 4 views, whatever the cause | A quick view change counts less: 17 s. At 7 of 31 it stays 1.8 s |
| 11 | A leader that ignored one node ordered one of its batches per timeout, and was never replaced | `Progress`, healing under load, 3 of 300,000 | Only the first item of an overdue queue goes to all voters | One random voter also gets the next 64 KB |
| 12 | Any peer could make a view fail by passing on its first block without the justification, or a block with the other vote routing | A model-made review, **not** the simulator | No signature covers those fields, and the first copy of a block won | A first block without a justification is ignored, and the leader sends its prepare certificate under either routing |
| 13 | A batch at a node that had timed out alone waited for ever | `Progress`, 10 of 22,000, in the routing of large clusters | To spare broadcasts, a node that had timed out sent no overdue work | It sends one item per timeout, like the others |
| 14 | With 100 ms terms, one silent leader cost 16 timeouts in each round | `Progress`, 2 of 200,000 | Only a view that lasted two timeouts could reset the backoff | An orderly handover lowers it. One of the two seeds still failed: in such short views the queues with the lowest ids took every block, so a new view now starts with the oldest |
| 15 | With 100 ms terms and one batch a block, a backlog drained at 105 ms an entry | `Progress`, 1 of 1,000,000 | In a large cluster each view's empty first block filled the window | Empty blocks do not count against the window |
| 16 | A batch that a leader ignored waited over 5 s at another bank's node | `Progress`, 1 of 1,000,000 | The allowance for a client's second copy, 16 timeouts, was multiplied by that of a large cluster | They no longer multiply |
| 17 | A batch with a stale UETR check stayed at its node, hid a newer copy, and could count against a correct leader | `Progress`, 1 of 1,000,000, and a review | Only an overdue item was checked again, at most once per timeout and never in a short view | Each tick drops stale batches from the head of each watched queue |
| 18 | A bank could depose correct leaders twice a second | A review, on real processes, **not** the simulator | It sent the leader a copy that was about to become stale, which hid the forwards of a valid copy | A forward with another UETR check is held under a second key until the leader takes it |
| 19 | A recovering node on a 10 Mbit/s downlink never caught up | `Progress`, 151 voters, 1 of 15,000, in the first campaign with links | It repeated its request to every voter several times a second, and each answer carried two certificates: 4,610 requests, with the catch-up queued behind their answers | Witnesses are requested only while they can reveal something |
| 20 | A batch whose one forward was lost waited for ever at another bank's node | `Progress`, healing under load, 1 of 5,000, on a draft of flow control | Any commit of that debtor restarted its timer | The first of a queue is repeated whether or not the debtor is served |
| 21 | A node 700 KB behind was still behind after 3 idle seconds | `Throughput`, one node with a slow downlink, 3 of 30,000 | Requests timed out while their answers were arriving, so all peers sent every range | A request does not time out while its bytes arrive |
| 22 | Catch-up took one entry a second from each peer | `Progress`, block sizes that differ between nodes, 1 of 12,000 | A response shorter than the requester's own limit counted as a failure. A review had reported it; the campaign found it once it drew settings for each node | Catch-up no longer assumes the peer's block size |
| 23 | A reset of ledger time stopped a node that was in a state sync | `Fatal`, 1 of 30,000, minutes after resets were first drawn | It lacked the entries from which the duplicate table is rebuilt | It waits for them |
| 24 | A proven flag was never decided | `Progress`, 2 of 30,000 | The mempool holds one proof for each offender. The held one was under a key that a motion then declared stolen, and had hidden a valid one | The monitor submits its other proven flags when a proof is voided |
| 25 | Under overload an accepted batch waited 5 to 7 s | `Throughput`, 55 of 179 overloads at 12 voters | A backlog shows only after it has formed, and the last 24 KiB of a queue were never refused. A twelfth of a 10 Mbit/s ledger takes that long for them | A queue keeps what its recent rate orders within 3 s: 2 of 179. Only lowering the 24 KiB to 2 gave the same count |
| 26 | After a total power loss nothing committed again | `Progress`, 1 of 36,000 | Only one node had kept the commit of a closing block, and its entry was damaged. It served a closed epoch's certificate only with a page of entries | A peer that holds the block gets the certificate alone |
| 27 | With one relay, a burst drained at one block in 100 ms | `Progress`, 1 of 15,000 | The relay's group was a quorum. It built the certificate itself, and dropped the votes that it had collected for the leader, who waited for its repair timer | The relay sends them first |
| 28 | With a term of 100 ms and round trips of 30 ms, a view ordered one or two blocks | `Progress`, 1 of 15,000 | The term ended as soon as the view change had | A term lasts at least 16 round trips |

Bug 9 escaped because the simulated operator issued up to four orders. A second mark is now a violation.
Bug 3 appeared only after I added an error shared by all clocks, and bug 11 only after I kept the load running
through the healing. Random placement never makes many faulty leaders consecutive, so it cannot find bug 10.
No faulty voter passed on another leader's blocks, so bug 12 was out of reach; `proposal-tamperer` now does.

The first version of fix 1 counted an empty list's 4 bytes against the response limit. With one-byte blocks no
catch-up response then held a block, and 2.5% of schedules failed. Absurdly small settings pay for themselves.

## Overload in the first seconds after a link slows

With bugs 19 to 25 fixed, 15 of 30,000 schedules (seeds from 200,000) still failed `Throughput`, and none any other check. In 14 a batch waited 5.1 to 8.9 s, and in one 27 voters
committed 20% of the allowed rate. With every schedule forced into overload, 22 of 37 failed at 31 voters.

On 10 Mbit/s, one batch of 4 KB from each of 31 banks takes over a second, which is three timeouts. So every bank sees starved work, the view changes once or twice a second, and each
view starts with small blocks and new forwards. What I tried, at 31 voters:

| Change | Failed, of about 37 |
|---|---|
| None | 22 |
| A batch's timer starts after one such round, by the node's own link estimate | 34: more commits, but each bank's first window of 24 KiB is at the leader, cannot be refused, and takes 7 s |
| That, a first window of 6 KiB, and handovers only for starved work | 32 |

Neither was kept.

Fix 25 left 2 of 179 at 12 voters, but it refused batches that an earlier leader might still order. A review limited it to batches that have never left the node, which gave 65.
Most of those had gone to a watcher, 64 KiB at a time by an outdated link estimate. Bounding that detour by what the ledger lately orders gave 24; a first window of 8 KiB
instead gave 59, and raised a busy bank's p99 at peak from 181 to 275 ms. With the bounded detour, 6 of 15,000 ordinary schedules fail: four waits of 5.2 to 6.2 s, and two bursts
that drain too slowly with BLS and one batch in each block (bugs 27 and 28).

The timer and the window work only together. With default settings and overload forced in every schedule:

| Change | Failed of 86, 12 voters | Failed of 32, 24 voters |
|---|---|---|
| None | 6 | 26 |
| A: a batch's timer excludes 3 times the link time of one round over the debtors that were really served | 5 | 25 |
| B: the first window ends once a queue spans 150 ms | 4 | 23 |
| A and B | 0 | 23 |
| A and B, a first window of 8 KiB | | 15; p99 at peak rose from 169 to 211 ms |
| A with a factor of 5, B, 12 KiB | 0 | 8 to 12; p99 at peak 168 ms |
| The same with a factor of 8; with 24 KiB; without B | | 10; 18; 15 |
| The same, but the round counts only since the debtor's last commit, and while the ledger orders a tenth of the link (kept) | 0 | 12 |

Rows from the fifth on include the limit on pulls below. Some also had a smaller detour and a lower threshold for a full link, which changed no more than the noise and were dropped.
Without the last two conditions, three padding leaders in a row lasted into the sixth second, which `no_kept_strategy_does_lasting_damage` refuses.

A node with 10 Mbit/s among peers with 25 received up to three copies of a block for each original. Votes overtook the blocks queued on its downlink, so it pulled them, which
lengthened the queue. The longest wait in four such schedules was 3.0, 4.9, 6.3 and 4.5 s. Pulling only the first of over four absent blocks gave 2.8, 2.3, 1.6 and 2.1 s, and a limit of six
2.8, 2.6, 5.0 and 3.4 s. No pulls while the ledger orders a quarter of the node's link left 6.1 s in one, whose downlink alone was slow.

Now 2 of 15,000 ordinary schedules fail, and 5 of 716 forced overloads, from 9. Two causes remain:

- With over 20 voters on 10 Mbit/s, the first second still has several view changes, because link estimates are out of date and no round has begun. Waits then reach 7.5 s, or the rate stays below 25%.
- A node that has fallen behind catches up from one voter at a time, at an eighth of that voter's link while blocks flow. The ledger orders more, so the node's clients wait until the load ends.

Of 30,000 further schedules (seeds from 300,000), two fail `Throughput` and one `Progress`. In that one (316974), a large batch is still being copied to 12 members on 25 Mbit/s
after 5 s, and three views in a row see no commit. The client's failover has made several nodes send copies at once. It is not fixed.

## A fork that was none

One of 1,000,000 schedules failed `Fork`. The trace showed the same blocks on every node. A node had committed positions 9 and 10,
written a checkpoint at size 10 and crashed before its next poll, at which the checker reads its disk. After the restart the checker
resumed at the checkpoint, and stored position 10 at index 9. It now resumes at the first entry that it has never seen,
and refuses an entry that would leave a gap. With only that change the same seed passes.

## Checks that asserted more than is promised

| Check | Wrong assumption | Now |
|---|---|---|
| `Fence` | A voter never signs below the highest (epoch, view) of an earlier run | Per epoch. With an old disk it may help to close an earlier epoch again, above that epoch's fence |
| `Interface` | No response follows a cancellation | The response may already be in the outputs. At most one response |
| `Justification` | The timeouts in the proposal must allow the block | Any quorum of timeouts may, because a voter can use its own |
| `Progress` | Everything finishes within 5 s | Plus the backlog's bytes at the required rate, and the blocks that small settings force. The first correction, one block time per entry, hid a stall: see `missed-faults.md`. With one batch per block and 20 ms links, 200 batches took 8 s while blocks committed throughout |
| `Progress` | A proven flag always leads to an exclusion or a refusal | Not if a motion's refusal stood at the time and was then withdrawn. The proof must be submitted again. The node may lag behind the withdrawal, so any withdrawal for that bank exempts the flag |
| `VoteAfterTimeout` | A message is signed when it is sent | A proposal can wait in the send budget past its leader's timeout. Proposals are checked after the poll that signs them |
| `Throughput` | A ledger that runs when the overload starts keeps running | A liar's exclusion can halt it |
| `Progress` | The history stops growing, and every bank's batch is owed a receipt | A faulty bank with a generated strategy submits without end, and fills its own queue. Only the batches that faulty banks add during the wait are exempt, and such a bank may be refused for overload |
| `Progress` | Ledger time is that of the last entry | A block without entries advances it too |
| `Fork` | A node's status shows only entries that some disk holds | Not between an injected failure of that append and the node's stop |

With the UETR check, I first made `Progress` too weak: it excused a batch once its check was stale. A review found that. Such a batch
now needs a receipt, or a refusal that the model confirms, and a second review found the check as strict as before.

## Why the checks watch the rules and not only their consequences

A fork needs a broken rule and a rare schedule. So the checker also verifies each rule on all traffic. I patched
wrong variants into a copy of the code, and counted the schedules until 20 had failed (at most 20,000):

| Variant | Schedules | Check |
|---|---|---|
| Quorum of 2f + 1 | 27 | `Quorum` |
| f derived from the remaining voters | 54 | `Panic`: the membership type refuses fewer than 3f + 1 |
| Epoch closed by a prepare certificate | 32 | `Boundary` |
| Batches after a closing block | 120 | `Boundary` |
| First block ignores the timeouts' rank | 4,245 | `Justification` |
| Vote after a timeout | 29 | `VoteAfterTimeout`, `HighestCertificate` |
| A lower certificate replaces the highest | 39 | `HighestCertificate` |
| No fence | 119 | `Fence`, `Equivocation` |
| Fence one view too low | 8,674 | `Equivocation`, `Fence` |
| The view's opening certificate is not logged | 161 | `TimeoutView` |
| No second fence after a closing block | 16,317 | `Equivocation`, `Fence` |
| A replayed vote is proof | 63 | `Exclusion` |
| Commit vote before the sync | 238 | `HighestCertificate` |
| Timeouts despite a lost disk | 2 failed of 20,000 | `HighestCertificate` |
| One recovery answer too few | 1 failed of 20,000 | `Fork` |
| Recovery answers despite a lost disk | survived | since then, answers are checked against the voter's commit votes |
| Voters skip the batches' signatures | survived | since then, a scripted leader proposes a correctly executed forgery |

No interceptor can execute a block, so random schedules hold no forged batch with a correct state root. Twins
supply the conflicting valid histories instead.

## Cost

A schedule has about 4,000 events and 1.2 simulated seconds. On a loaded machine it took 11 to 13 ms of one
thread with simulated signatures. One of 31 voters took 0.2 s and one of 151 voters 9 s, hence their small shares.

With links, processors, overload and generated strategies, a schedule has about 9,000 events and 1.6 simulated seconds, and took 20 to 28 ms on a machine
that eight other jobs shared. That is 10 to 15 minutes for a million on 32 cores. Links and processors alone left it at 11 to 13 ms; the overload in 2% of the schedules is most of the rest.

The simulator had two bugs of its own. A turn that began on a throttled processor lasted for seconds after the fault had ended, and the simulated operator
named hostile members without a vote in a recovery order, which the nodes rightly refused.

## A million schedules with links, at 9de6db2

Seeds 0 to 1,000,007 gave 143 `Throughput` and 44 `Progress` failures, and no other violation. They are not traced one by one. Seed 380749 panicked in the schedule
generator, which replaced the key of a bank that was no member yet; it passes since that is fixed.
