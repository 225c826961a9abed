# Independent check

A model that wrote none of the node's code listed the promises, recorded clients under faults and judged the record. This is
a model-made review, and no audit. Its only change to the code was `bench --history`.

| Check | Commit | Result |
|---|---|---|
| First, from [Setup](#setup) on | 60b3c2d | No wrong answer and no loss. Two speed targets were missed, both because catch-up was slow. |
| [Second](#second-check), by another model | 72d8152 | No wrong answer and no loss. One of 95 heals took over 3 s, while eight voters were faulty. |
| [Third](#third-check), by a third model | 3784909 | No wrong answer, no loss and no UETR paid twice by journals. Every heal took under 3 s. Its review found two ways to depose honest leaders, both fixed before the run. |
| [Fourth](#fourth-check), by a fourth model | 089f1fa | No wrong answer and no loss. 13,990 batches were unanswered when the load ended, and three heals with f voters cut off took over 3 s. |
| [Fifth](#fifth-check), by a fifth model | 960d4ee | No wrong answer and no loss with lanes, on one machine and without liars. Its review found one weakened workload, which was restored. |
| [Release 0.4.0](#check-of-release-040) | 0c54459 to a4dc34a | One bug that reordered gateway payments. The 11 histories of two further testers passed after its fix. |
| [The gateway of 0.5.0](#check-of-the-gateway-of-050) | 766001f | No wrong answer, no loss and no reordering in two runs of a million payments. One wrong answer to `DELETE` outside them, since fixed. |
| [Release 0.5.0](#check-of-release-050) | 766001f to 7d9e918 | No wrong answer and no loss in 59 runs. On an overloaded machine, two left batches unanswered. |

## Setup

- 31 voters, f = 7, each on its own two-core virtual machine, in five sites 30 ms apart. Production defaults. Traffic went
  through software tunnels that share those cores, so all times are rough.
- Two more machines, which no fault hit, reached every node without added delay, also during partitions.
- `meridel-lab bench` sent 2,000 batches/s of 10 transfers and 200 reads/s through random nodes, for 1,900 s.
- The Python client sent about 11 calls/s through random nodes: new batches, retries, conflicting batches and reads.
- One rehearsal of 100 s came first, and found no violation. The long run was made once.

## Faults

Faults were drawn at random from three similar lists, one for each ten minutes, with 6 to 18 s between them. Two fixed ones
followed, and the last healed at 1,824 s. Each lasted up to 12 s, except the repair of a disk. Liars and lost disks together stayed within f; crashes
and partitions went beyond it.

| Fault | Count |
|---|---|
| Partitions into two or three sides; one-way partitions | 13; 12 |
| Power loss, which drops unsynced writes: all 31 nodes; one site; one node | 4; 2; 4 |
| SIGKILL of a node, often the leader; among them, rounds that killed all 31 | 263; 7 |
| SIGSTOP of a node, often the leader | 45 |
| A clock off by 5 s to 1 hour, either way | 46 |
| Disks limited to 20 operations/s at one site, or 100 everywhere | 7 |
| 2% each of packet loss, duplication and reordering everywhere | 4 |
| Replaced machines; emptied disks; old disks, copied 10 s earlier | 2; 2; 7 |
| Storms of 8 concurrent proofs; of 10, which halt the ledger; of 8 concurrent motions. All were readmitted. | 6; 4; 3 |
| Forged flags; replayed flags | 93; 93 |
| Lying voters | 3 at a time, 6 in all |

Each storm of 8 proofs came with a paused or killed leader, and three halts with a kill of all nodes. The liars changed behavior
every 30 s, among `lying-server`, `flag-forger`, `forking-leader`, `equivocating-leader`, `vote-withholder`, `slow-leader`,
`extreme-values` and censorship, and ended as `double-voter`. Their incoming links replayed 5% of the messages.

## The record

| | |
|---|---|
| Final history | 3,805,081 entries: 3,804,754 batches, 105 proofs and 222 motions, in epochs 0 to 72 |
| Load generator | 3,779,558 receipts, 379,639 reads, 19,842 batches answered with a halt, none unanswered |
| Python client | 5,073 new batches, 3,803 retries, 1,270 conflicts and 10,146 reads |
| Latency of a batch | median 92 ms; p99 11.7 s and at most 16.7 s, outages included |
| Nodes | 61,265 status samples, one a second; at most 279 MiB of memory |

Five checks read it:

- **Lab:** the history check of `meridel-lab`.
- **Record:** a separate Python script over the generator's `--history` file. It was first shown to report seven planted violations.
- **Python:** the Python client, which shares no code with the node, and a script over its calls.
- **Replay:** `meridel audit`, which executes the history again with the node's ledger code.
- **Nodes:** a script over every node's samples, log and exit statuses.

## Verdicts

The numbers are those of [guarantees.md](../docs/guarantees.md), which lists what the requirements and the docs promise.

| | Promise | Verdict | Evidence |
|---|---|---|---|
| 1 | Saved batches are never lost or reordered | held | Lab: every receipt is in the final history. Record, Python: n - 7 signers on each, and real-time order. Python fetched its 5,073 entries again, unchanged. |
| 2 | One entry at each position | held | Lab, Record. Nodes: 43,779 comparisons of roots at equal sizes agree, and all 31 ended with the root of Replay. |
| 3 | Fresh reads | held | Lab, Record, Python: none stale. Lab: each balance equals its replay. Python: 12 pairs of reads differ by the entries between them. |
| 4 | At most once | held | Lab, Replay. Python: each retry returned the original entry, and each changed batch a conflict. |
| 5 | Money is conserved | held, in part untested | Lab, Replay: the totals equal genesis. No transfer was rejected and no batch was atomic, so this run tests neither rule. |
| 6 | Offline receipts | held | `meridel verify` accepted 10 sampled receipts, and refused each after a change. |
| 7 | Exclusion at a boundary | held | Lab. Record: each epoch has one voter count, and epochs do not overlap. |
| 8 | The halt | held | 8 proofs were refused in 4 halts. Lab: each had its cause, no batch followed one, and no epoch had under 22 voters. Halts survived the kill of all nodes. |
| 9 | No proof against an honest voter | held | Record: of the 105 proofs, 88 were planted with the victim's key and 17 were signed by liars. All 186 false flags were dismissed. |
| 10 | A proof excludes | held | Every planted proof was applied or refused, and the monitors convicted all six liars unaided. |
| 11 | Progress resumes | held; **3 s target missed** | Every operation was answered. In 83 of 85 heals, a new batch had a receipt within 3 s; the others took 3.4 s and 4.3 s. |
| 12 | Old and empty disks repair themselves | held; **time target missed** | All 11 voted again, and none was accused. Old disks took 2 to 15 s, and empty ones 78 to 365 s. |
| 13 | Disk damage is detected | not tested | No stored byte was changed. |
| 14 | Bounded input and memory | held, without overload | No node exited by itself or panicked: all 263 recorded exits match an injected SIGKILL. |
| 15 | No omitted entry | in part | Lab and Replay read the whole history after the liars had stopped. Feeds and statements were not used. |
| 16 | Gateway | not tested | No gateway ran. |
| 17 | Only members reach a node | not tested | All traffic used TLS with pinned keys, but no outsider tried to connect. |

For 13 to 17, the `cargo test` commands in guarantees.md for storage, the client, the gateway, API access and the network passed at f8f0bdb.

## Findings

1. **A heal took 4.3 s.** Seven nodes came back from 12 s of partition, 23,000 entries behind. At that moment a readmission raised the
   quorum to 24, and one of the other 24 withheld its votes. So progress needed one of the seven, which replayed only 1,500 to 4,000
   entries/s at first. One of them asked a lying server twice and refused its pages, since a peer is ignored for just 2 s. The heal
   of 3.4 s also needed nodes that were catching up.
2. **An empty disk replays about 10,000 entries/s** at peak load on two cores. It voted after 78 s at 0.7 million entries, 128 s at
   1.5 million, 163 s at 1.6 million, and 365 s at 3.0 million with four restarts on the way. The target is 120 s for 10 million.
   It counts among the f for all that time.
3. **Backlogs outlast the first receipt.** The last batch that had waited through an outage got its receipt up to 8.6 s after the heal.
4. **A double voter floods the logs.** In the rehearsal, six of them caused over 7,000 warnings that a flag is proven.

## Gaps in the lab's check

Its source was read for this review, and no wrong rule was found. It leaves out the following.

| Gap | Covered here by |
|---|---|
| It trusts the Rust client for signatures and Merkle paths. | Python |
| `bench` sends no conflict, no atomic batch and no retry after a receipt. In 1,900 s no bank ran out of funds. | Python, for conflicts and retries |
| It skips the signature of a batch whose content has a receipt. | Replay |
| It accepts the rejection of any motion but an exclusion, and recomputes no state root. | Replay |
| It accepts any valid proof, so it cannot tell whether an honest node signed twice. | Record |
| With `--cluster` it sees no crash, and skips a node that does not answer at the end. | Nodes |
| It skips conservation if the final reads differ in ledger size, and says so only in `is_conservation_checked`. | That field was true. |
| It compares the nodes' roots only at the end. | Nodes |

## What went wrong in the check

- Seven more storms were drawn and did not run. `bench` waits until every voter can vote, which an empty disk prevented five times,
  and two overlapped an earlier storm.
- `extreme-values` gets its node convicted, so the liars soon lost their votes. From 190 s on they were readmitted about once a minute,
  except while a node caught up. A liar signs with its first key file, so some of their later lies had invalid signatures.
- The first script timed only outages that began before their heal, and so hid the 4.3 s one. Every heal is now timed.
- Each replaced machine took up to 130 s of its own logs with it.

## Review of the corrections to the simulator's checks

A second model, which also wrote none of the code, read each [correction](simulation-bugs.md#checks-that-asserted-more-than-is-promised)
at f9abc1a. It ran nothing for this. The first three predate the simulator's first commit, so it read their result only.
No safety promise lost its check. Two progress checks became weaker than the promises.

| Correction | Strict enough | Reason |
|---|---|---|
| `Fence` per epoch | yes | A proof needs two statements of one epoch, and `Equivocation` still compares all runs. |
| `Interface`: a response after a cancellation | yes | It is verified like any other, and a second one fails. |
| `Justification` by any quorum of timeouts | yes | Every quorum holds an honest commit voter of each committed block. The voter's own unsent timeout counts without its rank, which only `Fork` would expose. |
| `Justification` skips a block whose parent is in no message (6c47574) | yes, but broad | It is meant for a disconnected leader and exempts every voter. `Fork` still covers the consequence. |
| `Progress` allows one block time per entry (feff213, dd82e88) | **no** | Entries of the steady load, and those that a node replays, earn time too. The cap is the history plus all operations: with 200 requests and 20 ms links, a starved request may wait about 37 s. If no node gains an entry, it still fails after 5 s. |
| `Progress` exempts a flag after a withdrawal (e29f3a0) | **no** | Any earlier withdrawal for the bank exempts every later flag, so a proof that is submitted again need not exclude. Promise 10 now names the real exception. |
| `Fork` skips the status after a failed append (e29f3a0) | yes | `Fatal` requires that node to stop before it sends anything. |

## Second check

This too is a model-made check, by a model that wrote none of the code. It ran on **commit 72d8152**, once, and covers no later
commit. Two changes to the product followed during the run: 2b065a4, which by reading changes a timeout only in the routing of large
clusters, and 6b18678, which changes the Rust client's failover and was not checked.

The machines, the load of 1,900 s, the liars and the five checks were those of the first check. Faults ran until 1,816 s, from four
fixed lists with 6 to 26 s between them. New this time:

- Two gateways, each of a bank whose node lied for half of the run, paid about once in 2 s and read their whole feed.
- The Python client also sent overdrafts, atomic batches and a batch with another bank's key, and called each node as a non-member.
- Bits were flipped on disks.
- A partition moved from one site to another, or healed while three other voters were paused, so that the quorum needed lagging nodes.

| Fault | Count |
|---|---|
| Partitions into two or three sides; one-way partitions | 24; 7 |
| Power loss: all 31 nodes; one site; one node | 5; 3; 4 |
| SIGKILL of a node; among them, rounds that killed all 31 | 181; 4 |
| SIGSTOP of a node; a clock off by 5 s to 1 hour | 44; 19 |
| Slow disks; packet loss, duplication and reordering | 7; 4 |
| Replaced machines; emptied disks, three of them at once; old disks | 3; 7; 4 |
| Flipped bits in the log and one copy of the manifest; in an old entry | 3; 4 |
| Storms of 8 proofs; of 10, which halt the ledger; of 8 motions | 8; 4; 4 |
| Forged flags; replayed flags | 93; 93 |
| Lying voters | 3 at a time, 6 in all |
| SIGKILL of a gateway, within 0.3 s of an accepted payment | 576 |

| Record | |
|---|---|
| Final history | 3,809,173 entries: 3,808,775 batches, 127 proofs and 271 motions, in epochs 0 to 82 |
| Load generator | 3,779,160 receipts, 379,639 reads, 20,240 batches answered with a halt, none unanswered |
| Python client | 6,356 new batches, 3,970 retries, 1,326 conflicts and 10,592 reads |
| Gateways | 2,178 payments, and 17.8 million movements in their feeds |
| Latency of a batch | median 87 ms; p99 8.2 s and at most 18.2 s, outages included |
| Nodes | 60,252 status samples; at most 260 MiB of memory |

### Verdicts at 72d8152

The list was made again from the requirements, the README and the docs. The five required promises are 1, 2, 8, 3 and 11 of
[guarantees.md](../docs/guarantees.md).

| | Promise | Verdict | Evidence |
|---|---|---|---|
| 1 | Saved batches are never lost or reordered | held | Lab: every receipt is in the final history. Record, Python: n - 7 signers and real-time order. Python fetched 5,296 entries again, unchanged. |
| 2 | One entry at each position | held | Lab, Record. Nodes: 49,807 comparisons of roots agree, and all 31 ended with the root of Replay. |
| 3 | Fresh reads | held | Lab, Record, Python: none stale. Python: 12 pairs of reads differ by the entries between them. |
| 4 | At most once | held | Lab, Replay. Python: each retry returned the original entry, and each changed batch a conflict. |
| 5 | Money is conserved | held | Lab, Replay: the totals equal genesis. Python: 532 atomic batches with an overdraft were rejected wholly, 528 others only in that transfer, and another bank's key was refused. |
| 6 | Offline receipts | held | `meridel verify` accepted 10 sampled receipts, and refused each after a change of its batch id. |
| 7 | Exclusion at a boundary | held | Lab. Record: each epoch has one voter count, and epochs do not overlap. |
| 8 | The halt | held | 7 proofs were refused in 4 halts, each with a kill of all nodes. Lab: no batch followed a refusal. Record: no epoch had under 22 voters. |
| 9 | No proof against an honest voter | held | Record: of 127 proofs, 104 were planted with the victim's key and 23 signed by liars. All 186 false flags were dismissed. |
| 10 | A proof excludes | held | All 104 planted proofs were applied or refused, and the monitors convicted all six liars unaided. |
| 11 | Progress resumes | held | Every operation was answered. After 94 of 95 heals a new batch had a receipt within 3 s. The other took 4.5 s, with more than f faults (finding 1). |
| 12 | Old and empty disks repair themselves | held | All 14 voted again, and none was accused. Old disks took 2 to 13 s, and empty ones 5 to 42 s. |
| 13 | Disk damage is detected | held, for three kinds of file | Each damaged entry stopped its node when read, gave no wrong receipt, and had its original bytes after a restart. Nodes with a damaged log and manifest voted within 2.3 s. |
| 14 | Bounded input and memory | held, without overload | No panic. The 185 exits are 181 injected kills and the 4 stops of promise 13. |
| 15 | No omitted entry | held, for feeds | Each feed holds each of its gateway's payments once, and sums to the bank's balance in all three currencies. |
| 16 | Gateway | held, for SIGKILL | Every accepted payment settled without being sent again, and its retry returned the same position. |
| 17 | Only members reach a node | held, for HTTP | All 31 nodes served a member, and refused an unknown access key and a client without credentials. |
| 18 | Repeated UETRs | held, for the gateway | All 2,178 repetitions under a new batch id got 409. |

**Not exercised by this run:**

- Of the numbered promises: more than three liars at once, overload and oversized input (14), lookups and statements (15), power loss
  at a gateway (16), the peer port, the stream port and operator requests from a non-member (17), `meridel submit` (18), and damage to
  the tree, offsets, links or duplicate table (13).
- More than 64 voters, and so relays and BLS; a long chain of epochs; 300 batches in flight at each flag, which `drill storm-proofs` asserts.
- History older than the duplicate window, and so the gap after a state sync; expiry; date windows; the archive.
- Backup and restore, rolling restarts with SIGTERM, recovery orders, new members, funding, and the rotation of keys other than voting keys.
- Payment files, the console and alerts.

### Findings at 72d8152

1. **One heal took 4.5 s**, or 5.0 s from the command that caused it. The partition moved from a site of seven voters to one of six.
   Two liars were on the connected side, one withholding its votes and one signing extreme values, so eight voters were faulty, one more
   than promise 11 assumes. Receipts resumed when the second liar was excluded, 3 s before the partition ended.
2. **An empty disk votes eight times sooner than before:** after 10 s at 0.7 million entries, 22 s at 2.0 million and 42 s at 3.5 million.
   Three at once took 36 s at 2.8 million. That is 70,000 to 90,000 entries/s, so on these machines 10 million would be near the
   target of 120 s. That size was not run.
3. **Backlogs still outlast the first receipt**, by up to 6.7 s after a heal.
4. **The Python client hedged on its own CPU time.** In a local rehearsal at c1c1311, four threads that read history timed out after 20 s on
   a healthy cluster: each further attempt verified another copy of the page under the same interpreter lock. Commit 2dcc854 fixed that
   before the long run, in which four concurrent readers were answered.

### The headline benchmark at 72d8152

Peak load on the same 31 machines, without faults, with each bank's client on its node's machine. Meridel and Jolteon alternated, 30 s each.
Processors were AMD EPYC with AVX-512, and the software tunnels shared them. Meridel had no violation and no unanswered batch.

| Run | Meridel: p50, p99, p99.9 in ms | Highest bank p99 over the median bank's | Jolteon: p50, p99, p99.9 in ms |
|---|---|---|---|
| 1 | 80, 107, 134 | 1.06 | 120, 153, 178 |
| 2 | 78, 105, 125 | 1.15 | 119, 150, 166 |
| 3 | 76, 100, 125 | 1.07 | 119, 152, 171 |

**The p99 target of 90 ms is missed.** Those for p99.9 (150 ms) and for the banks (1.3) are met.

### Review of two later changes to the simulator

The second checker read both changes and the traces of seed 777194 before and after, and ran nothing for this.

| Change | Strict enough | Reason |
|---|---|---|
| The checker resumes at its first unseen entry after a restart ([c88f217](simulation-bugs.md#a-fork-that-was-none)) | yes, and it was no fork | Up to the failure the traces differ in one line: the checker now sees position 9 before position 10. The two entries in the old report were batches `b10` and `b9`, from adjacent positions. It now reads at least the entries that it read before, and refuses a gap. As before, a checkpointed entry that it first saw on another node is compared only through the history root in the node's status. |
| Schedules also draw the routing through relays (30fae87) | yes | It adds a routing and removes none. Each of the others is drawn less often, and old seeds give other schedules. |

## Third check

This too is a model-made check, by a model that wrote none of the code. It ran once, on **commit 3784909**, and covers no later change
to the product. The machines, the load of 1,900 s, the liars and the checks were those of the second, with new seeds. Faults ran from 21 s
to 1,832 s.

A sixth check, **Journals**, is new. Three banks each paid through four journals at once: two gateways, `meridel submit`, and a copy
of one of these that was replaced every minute. About every 2 s, each bank sent one UETR through two journals under different batch ids,
and one unrelated payment. Half of the unrelated payments that had no answer after 2 s were repeated through another journal. At the end it
counted every UETR in each bank's verified feed. As a control, the Python library paid one UETR twice for each bank, which it had to find.

| Fault | Count |
|---|---|
| Partitions into two or three sides; one-way partitions | 24; 8 |
| Power loss: all 31 nodes; one site; one node | 4; 4; 4 |
| SIGKILL of a node; among them, rounds that killed all 31 | 174; 4 |
| SIGSTOP of a node; a clock off by 5 s to 1 hour | 41; 29 |
| Slow disks; packet loss, duplication and reordering | 8; 4 |
| Replaced machines; emptied disks; old disks | 4; 4; 4 |
| Flipped bits in the log and one copy of the manifest; in an old entry | 4; 4 |
| Storms of 8 proofs; of 10; of 8 motions | 8; 4; 4 |
| Forged flags; replayed flags | 93; 93 |
| Lying voters | 3 at a time, 6 in all |
| SIGKILL of a gateway: a bank's only one; one of two | 562; 129 |

| Record | |
|---|---|
| Final history | 3,817,754 entries: 3,817,359 batches, 130 proofs and 265 motions, in epochs 0 to 90 |
| Load generator | 3,779,486 receipts, 380,245 reads, 22,974 batches answered with a halt, none unanswered |
| Python client | 6,117 new batches, 3,820 retries, 1,276 conflicts and 10,192 reads |
| Single gateways | 2,225 payments, and 10.0 million movements in their feeds |
| Journals | 2,990 UETRs sent twice, and 2,538 sent once, through 102 journals. Both copies were signed in 1,778 pairs; in 506 of these, the first waited over 3 s for its answer. |
| Latency of a batch | median 89 ms; p99 8.6 s and at most 16.2 s, outages included |
| Nodes | 61,029 status samples; at most 311 MiB of memory |

### Verdicts at 3784909

The list was made again from the requirements, the README and the docs, and matches [guarantees.md](../docs/guarantees.md).
The five required promises are 1, 2, 8, 3 and 11.

| | Promise | Verdict | Evidence |
|---|---|---|---|
| 1 | Saved batches are never lost or reordered | held | Lab: every receipt is in the final history. Record, Python: n - 7 signers and real-time order. Python fetched 5,096 entries again, unchanged. |
| 2 | One entry at each position | held | Lab, Record. Nodes: 49,451 comparisons of roots agree, and the 30 remaining nodes (finding 3) ended with the root of Replay. |
| 3 | Fresh reads | held | Lab, Record, Python: none stale. Python: 12 pairs of reads differ by the entries between them. |
| 4 | At most once | held | Lab, Replay. Python: each retry returned the original entry, and each changed batch a conflict. |
| 5 | Money is conserved | held | Lab, Replay: the totals equal genesis. Python: 511 atomic batches with an overdraft were rejected wholly, 510 others only in that transfer, and another bank's key was refused. |
| 6 | Offline receipts | held | `meridel verify` accepted 10 sampled receipts, and refused each after a change of its batch id. |
| 7 | Exclusion at a boundary | held | Lab. Record: each epoch has one voter count, and epochs do not overlap. |
| 8 | The halt | held | 6 proofs were refused in 5 halts. Lab: no batch followed a refusal. Record: no epoch had under 22 voters. |
| 9 | No proof against an honest voter | held | Record: of 130 proofs, 104 were planted with the victim's key and 26 signed by liars. All 186 false flags were dismissed. |
| 10 | A proof excludes | held | All 104 planted proofs were applied or refused, and the monitors convicted all six liars unaided. |
| 11 | Progress resumes | held | Every operation was answered. After each of 97 heals, a new batch had a receipt within 2.2 s. |
| 12 | Old and empty disks repair themselves | held | All 12 voted again, and none was accused. Old disks took 1 to 11 s, and empty ones 16 to 37 s. |
| 13 | Disk damage is detected | held, for three kinds of file | Each damaged entry stopped its node when read, gave no wrong receipt, and was repaired by a restart. Nodes with a damaged log and manifest voted within 2.4 s. |
| 14 | Bounded input and memory | held, without overload | No panic in the fetched logs. The 178 exits are 174 injected kills and the 4 stops of promise 13. |
| 15 | No omitted entry | held, for feeds | Five banks' feeds hold each of their settled test payments once. Those of the single gateways sum to the balances. |
| 16 | Gateway | held, for SIGKILL | Every payment that a single gateway accepted settled without being sent again, and its retry returned the same position. |
| 17 | Only members reach a node | held, for HTTP | All 31 nodes served a member, and refused an unknown access key and a client without credentials. |
| 18 | Repeated UETRs | held | Journals: each of the 5,528 UETRs settled exactly once, at the position that its sender reported, and only the controls occur twice. No ordered check was stale. All 439 superseded gateway payments that were queried after their expiry were refused. Single gateways refused all 2,225 repetitions. |

**Not exercised by this run:** all that the [second check](#verdicts-at-72d8152) lists, except `meridel submit`, CSV files and the
expiry of a superseded payment. Also journals on different machines or across a reboot, since one machine ran them all; a pacs.009 that
covers a pacs.008; and a journal that sends without a pause.

### Findings at 3784909

1. **Journals of one bank delay each other.** An unrelated payment took 0.5 s at the median, 11 s at p99 and at most 24 s, outages included.
   The longest wait in the load generator was 16 s.
2. **Backlogs still outlast the first receipt**, by up to 5.8 s after a heal.
3. **One machine was lost, 28 s after the load ended.** Its provider reports a reclaimed machine and exhausted memory alike, so the cause
   is unknown. Its node had reached the final size, and no other node then used over 90 MiB. Its samples and log end at 1,417 s, so
   the counts above lack its later kills.

The fault-free benchmark ran first, as in the second check, but without Jolteon. It had no violation and no unanswered batch.

| Run of 30 s | p50, p99, p99.9 in ms | Highest bank p99 over the median bank's |
|---|---|---|
| 1 | 77, 101, 135 | 1.33 |
| 2 | 76, 95, 110 | 1.27 |
| 3 | 76, 100, 123 | 1.11 |

**The p99 target of 90 ms is missed, and that for the banks (1.3) in one run.** That for p99.9 (150 ms) is met.

### Review of the UETR check

The third checker read b53a27c before the run. It found no way for two journals with different ids to pay one UETR twice. It found no
divergence either: the new state is in the state root and the snapshot, and replay and `meridel audit` compute it with the same code.

It found two ways for one bank to depose honest leaders, and reproduced each on four honest nodes with about 60 batches/s for 15 s.
With a single journal, the same scripts caused no view change.

| Fault | View changes | Fix | After it |
|---|---|---|---|
| The leader dropped a stale batch silently. Followers kept it, and complained about overdue work without checking it again. The simulation campaign also hit this. | 18 to 23 | 3a863e5 | 0 |
| The leader held a copy that was about to become stale, and so ignored the forwards of the same content with a current check. This needs deliberate timing. | 32 | 3784909 | 0 |

| Change to a check | Strict enough | Reason |
|---|---|---|
| The simulator's model of stale checks | yes | It keeps every journal's newest position, where the ledger keeps two, and fails on an ordered stale batch. |
| `Progress` exempts a batch once its check is stale | **weaker** | 40% of the random batches carry a check. One that starves is excused once another journal's batch commits, and no refusal has to arrive. The other 60% are checked as before, and each fix added a scenario. |
| Gateway tests call `sign_batch` instead of `reserve_uetrs` | yes | They assert the same grants and refusals. |
| Vectors and stored fixtures were written again | yes, but | They now cover the new field. The formats changed without a new version number, so nothing tests data from before b53a27c. |

A journal keeps its id if a snapshot is rolled back or cloned without a reboot, and a superseded batch holds its other UETRs until it
expires. [payment-files.md](../docs/payment-files.md#several-journals) now states both.

## Fourth check

This model-made check covers 089f1fa, after the rework of flow control, handovers, catch-up and disk repair. Its model wrote none of that code.
Later commits also changed the protocol, and are not covered.

31 voters ran on virtual machines of 2 cores in five sites, with a 30 ms round trip and 100 Mbit/s for each node. One more machine, 2 ms from
every node, sent all banks' load through the same limited links: 2,000 batches/s of 10 transfers, and 200 reads/s at random nodes. Speeds vary between such machines.

| Run | Faults | Record |
|---|---|---|
| 1, 420 s | 5 partitions, one of them one-way; a pause of the leader and of all nodes; power loss of all nodes twice, and of one site; SIGKILL of one site and of the leader; 3 empty disks and an old one; 2% packet loss; 20 IOPS at one site; 10 Mbit/s at one site, then at all | 840,056 receipts, 83,619 reads, none unanswered |
| 2, 290 s, on the same ledger | 4 partitions, one of them one-way; 10 Mbit/s at all nodes; 7 empty disks at once, and power loss of all nodes during their repair; 4 exclusions and 3 readmissions | 566,109 receipts, 57,876 reads, 13,990 unanswered |

The lab checked every answer against the final history. A separate script checked unique positions, signer counts, real-time order and fresh reads.
Both can fail: the script reported all four kinds in an edited record, and `merge` reported `disagreement` for an edited root.

### Verdicts at 089f1fa

| | Promise | Verdict | Evidence |
|---|---|---|---|
| 1, 3, 4 | No loss or reordering; fresh reads; at most once | held | Neither checker found a violation. In run 1, entries and receipts match one to one. |
| 2 | One entry at each position | held | 9,632 comparisons of sampled roots agree. All 31 nodes ended with the root that `meridel audit` computed from 1,410,583 entries. |
| 5 | Money is conserved | held | The lab's sums equal genesis, and `meridel audit` passed after each run. |
| 7, 9, 10 | Exclusions | held | Only the targets of the 2 planted proofs and the 2 exclusion motions were excluded. |
| 11 | Progress resumes | held for the ledger; **not shown for every batch** | After each of 8 losses of the quorum, a receipt arrived within 1.6 s, and one for a new batch within 2.4 s. See findings 1 to 4. |
| 12 | Old and empty disks repair themselves | held | All 11 finished their repair, and none was excluded. The old disk took 21 s, 3 empty ones 24 to 49 s, and 7 at once 72 to 93 s. |
| 14 | Bounded input | no crash; fairness in doubt | No log holds a panic or an error. Memory was not measured. See finding 1. |

**Not exercised:** promises 6, 8, 13 and 15 to 18; lying voters and servers; wrong clocks; a replaced machine; clients that share a machine with their node.

### Findings at 089f1fa

The causes were not isolated.

1. **One bank's backlog did not drain.** All 13,990 unanswered batches name B025ZZT0's node, which refused them as `overloaded` or timed out. The oldest had
   been repeated for over 190 s, and the last partition had healed 75 s before. The ledger then ordered about 3,000 batches/s, and new batches took
   about 0.25 s at the median. In run 1, a partition of 10 s likewise left waits of up to 52 s. Without the backlog, a further 15 s of load had a longest wait of 0.83 s.
2. **A quorum that needs lagging voters misses the 3 s target.** Three times, one site returned just as another was cut off. Receipts paused for 3.5 s
   and 3.1 s after 22 s of lag. After 42 s of lag and an epoch change, they paused for 2.0 s and 2.2 s in a row, and resumed 6 s after the heal.
3. **The repair of f empty disks slows the ledger.** It delivered 280 to 1,800 batches/s for 70 s, outages aside, with repeated view changes. Two empty disks had no such effect.
4. **A drop of all links to 10 Mbit/s under peak load nearly stops the ledger.** It delivered 36 to 144 batches/s, with repeated view changes. The clients'
   retries shared those links. With one site at 10 Mbit/s, the full rate went on.

### Repeat at 9de6db2

The author of the flow control ran that check's scripts again, with a shorter list of faults, so this run is not independent. In 130 s on the same kind of machines it had
a partition without a quorum, a pause of one site, an old and an empty disk, and a power loss of all nodes. All 259,819 batches and 25,876 reads were answered, the lab's
checker found no violation, `meridel audit` passed, and nobody was excluded. The separate script was not run.

## Fifth check

This model-made check covers 960d4ee, the first with lanes. Its model wrote none of the code. Its Python recorder and checker follow
[formats.md](../docs/formats.md) and share no code with the project. They verify every signature and Merkle path, and execute the history again.

Node processes with Ed25519 votes ran on one busy machine, over loopback. Clients sent plain, atomic, chained, large, conflicting and repeated
batches, and reads. Every few seconds one node got a burst of batches that were never repeated. Two gateways and `meridel submit` got payments with
retries, copies under new ids, reused UETRs and withdrawals. Each run was made once.

| Run | Voters, f | Load under faults | Also |
|---|---|---|---|
| 1 | 13, 3 | 110 s | Two exclusions |
| 2 | 10, 2 | 90 s | Two exclusions, a voting key in SoftHSM, and a gateway's failover from a backup to a payment key in SoftHSM |
| 3 | 7, 2 | 90 s | |
| 4, 5 | 7, 2 | 20 s each | Data directories and journals of 5b3c9e1 and of d4baccf, left by SIGKILL. Every old batch and payment was sent again. |

| Fault | Count |
|---|---|
| SIGKILL of the leader; one node; f nodes; f + 1 nodes; all nodes | 17; 9; 7; 10; 8 |
| SIGSTOP of the leader; f nodes; f + 1 nodes | 9; 8; 10 |
| Emptied disks; restores from an incremental backup | 9; 10 |
| SIGKILL of a gateway | 95 |

### Verdicts at 960d4ee

| | Promise | Verdict | Evidence |
|---|---|---|---|
| 1, 2 | No loss, reordering or fork | held | 171,477 receipts verify, keep real-time order and match 156,619 entries. Every node served the same history. 32,372 chained batches follow their predecessors. |
| 3 | Fresh reads | held | 12,527 reads verify. None is stale, and each balance equals the replay. |
| 4, 5 | At most once; conservation | held | 27,984 batches went to several nodes, and none has two entries. The outcomes of 3.1 million transfers agree with the replay, the final balances add up to genesis, and `audit` passed five times. |
| 6 | Offline receipts | held | `verify` accepted 10 receipt files of each earlier release. |
| 7, 9 | Exclusions | held, for motions | Each certificate has a quorum of its epoch's voters, and no proof was ordered. |
| 11, 12 | Progress; repair | held; not timed | Every repeated batch got its receipt, and every node ended as a full copy. |
| 14 | Refusals | held | None of the 15,242 batches whose only answer was `overloaded` committed. No process exited by itself. |
| 15, 16, 18 | Feed, gateway, repeated payments | held | 764,366 movements equal the history. All 14,510 accepted messages ended with a report that agrees with it, as do the results of 767 `submit` commands. 6,194 sequential payments kept their order. None paid twice, or after a withdrawal. |

The checker reported each of ten planted faults: a deleted entry, a repeated payment, a swapped chain, a changed amount, a stale read, a forged vote,
a committed refusal, a false rejection, an omitted movement and a short history. Rehearsals on earlier builds corrected two errors of its own: it refused
the 422 of a withdrawn payment, and did not expect a new payment key to close the epoch.

**Not exercised:** promises 8, 10, 13 and 17; liars, partitions, slow links, power loss and wrong clocks; BLS votes and the path without lanes; pacs messages,
transaction ids without UETRs, lookups and statements; a failing HSM; a node's failover.

### Review of the fault tests since d4baccf

| Change | Strict enough | Reason |
|---|---|---|
| `large-batch-flood` ignored messages only from 200 ms into a view (06be426) | **no**; restored by 8e1b1b3 | Without that window, a build from before 960d4ee missed the limit of `no_kept_strategy_does_lasting_damage`: 373 ms against 3 x 91 ms. After 960d4ee, seeds 0 to 7 give 92 to 233 ms. |
| The scenario that required an unusable log now forbids it | yes, but | It demands more of the node, on the same seeds. It no longer reaches `has_unusable_records`, which remains for logs of 0.2.0. |
| The crash test of a time reset restores three times | yes | It adds crash points, and keeps its minimum of 20. The newer merge policy needs three restores to reach a merge. |
| `the_search_finds_damage` no longer names `route` | yes | That filter no longer exists. The seed, the generations and the ratio of 1.2 are unchanged. |
| Other strategies ported with smaller messages, and two replaced | yes, but | The old files still meet the test's limits, in a simulator from before 960d4ee. `silent-relays` at peak load has no successor without lanes. |
| `Split::heal` counts batches instead of entries | yes | It now also allows a proof against the twins. |
| With lanes, `Progress` and `Throughput` allow one copy of a small batch on each link | yes | That raises the required rate. |

### Repetition at ee5f3cf

The model-made check was repeated once after "Send the clients of a lagging node to another one", with 75 s of faults at 7 and at 10 voters, both
upgrade runs, and 55 s in which SIGSTOP throttled two of 7 voters. The checker found no violation in 106,524 receipts, 99,392 entries, 7,234 reads and
10,486 gateway messages; lagging nodes gave the new `unavailable` 1,485 times (1,450 in the throttled run), and every repeated batch got its receipt.
A review of the code found no wrong result and no way for f voters' claims alone to trigger it, but a node forgets that a dropped batch has left it,
so a repeated copy can get `overloaded` and still settle, which [guarantees.md](../docs/guarantees.md) allows and no run produced.

## Check of release 0.4.0

A model tester who wrote none of the code ran 16 histories on up to 9 voters on one machine, ten of them at 0c54459. They had resets of time and withdrawals, and some had liars, power loss or an upgrade from 0.3.0.
Nine passed. Seven broke only the order of gateway payments, each time as the [bug of a wrong ledger time](bugs/later-payments-pass-before-reset.md) describes. Every run detected all 78 planted violations.
The order check leaves out repeated and refused payments.

After that fix its author ran five histories, three of them with five times as many resets. None broke the order, and four passed. The fifth, on a debug build at a load average of 200, had a payment without a result for 21 s against a limit of 20.
Its logs show both gateways unable to read the history after a reset, which makes them scan all of it again.

Two more model testers then ran 11 histories, nine at 751e044 and two at a4dc34a, with seed 271828 on both. They covered liars, power loss, resets of time and an upgrade from 0.3.0.
All passed with no rule relaxed, and each detected all 78 planted violations.

## Check of the gateway of 0.5.0

A model that wrote none of the gateway ran four gateways and four voters as separate processes on one machine, at 766001f. It sent pacs.008 messages, among them repetitions, conflicts, and payments that were unfunded, queued, held or withdrawn.
It compared every answer with the nodes' verified history, and ran `audit`. **No payment was lost, paid twice, reordered or misreported.** Order was checked for each sender throughout, and between senders within one journal.

| | Run 1 | Run 2 |
|---|---|---|
| Messages; settled | 1,060,028; 1,022,898 | 1,060,009; 1,022,780 |
| SIGKILL of a gateway | 25 | 23 |
| Power loss of a gateway: SIGKILL, and a shutdown of its ext4 file system that drops what is not synced | 45 | 38 |
| Restores; new journals; failovers | 8; 2; 8 | 8; 2; 8 |
| SIGKILL of one, two or all nodes | 19 | 19 |
| Pauses of two nodes | 0 | 16 |

Three runs of 130,000 messages with more frequent faults passed too. The checker reported all 13 planted violations, and reported lost and reordered payments once the gateways' syncs were disabled.

Outside those runs the tester found one bug: after a restore, [`DELETE` left a waiting correction in the queue](bugs/delete-misses-waiting-correction.md). 1eec6a9 fixes it.
The repetition at that commit, on a busier machine, **did not finish**: it reached its time limit after 933,983 messages, without a violation.

**Not exercised:** torn sectors, a node's power loss, partitions, liars, wrong clocks, HSMs, TLS and upgrades. Returns, trades and the content of delivered messages had only single trials.

## Check of release 0.5.0

A model that wrote none of the code recorded the clients of 4 to 67 node processes, of gateways and of a member without a node, on one machine, and replayed each history by the documented rules.
The faults were kills, pauses, partitions, slow links, liars, old, empty and damaged disks, power loss that drops unsynced writes, wrong clocks, resets of time, recovery orders and upgrades from 0.4.0.
The checker detected its planted violations, up to 118 in a run.

| Commit | Runs | Operations | Entries | Faults |
|---|---|---|---|---|
| 766001f | 23 | 1.28 million | 899,929 | 357 |
| e94ec7b | 20 | 1.01 million | 535,207 | 254 |
| 7d9e918 | 16 | 1.08 million | 853,936 | 205 |
| 33c0ae5 | 19 | 968,272 | 679,094 | 279 |
| 8d0fcca | 17, of which the script aborted one | 938,881 | 600,748 | 235 |

| Promises | Verdict |
|---|---|
| 1 to 10, 12, 13, 15, 16 and 18; the queue and trades; statements in pages; the upgrade | Held |
| 11 and 14 | Held, **except at a load average over 100**. Two runs at 5,000 batches/s then left batches unanswered, and passed once their processes had priority. One probe took 14.9 s while other clients got receipts. |

At the last two commits every promise above held, with lanes and with the new relays, on 4 to 13 voters. Each had three upgrades from 0.4.0 under load, with faults in the middle. One of 43 heals took 3.2 s, against a target of 3.
One repair at 766001f took 31 s and did not repeat.

Thirteen further runs failed by errors of the checker, which were corrected, or because another program had taken their ports.

**Not exercised:** promise 17, HSMs, archives, the failover of a node or a gateway, pacs files, lying servers, the Python client, earlier releases than 0.4.0, and several machines.
The checker's rules for the upgrade's commands, recovery orders and high rates have no planted violation, and nobody else has reviewed its corrections.
