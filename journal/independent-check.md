# Independent check

A model that wrote none of the node's code listed the promises, recorded clients under faults and judged the record. This is
a model-made review, and no audit. Its only change to the code was `bench --history`.

**Commit 60b3c2d: no wrong answer and no loss. Two speed targets were missed, both because catch-up is slow.** Later commits
are not covered.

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
