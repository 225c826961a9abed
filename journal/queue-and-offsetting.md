# The queue, offsetting and payment versus payment

A transfer without funds was rejected, so three banks that owed each other in a circle all failed, and one leg of a currency trade could settle alone.
The [rules](../docs/ledger.md#the-queue) had been specified and run against a mock. This file records how the ledger carries them out, and where the specification left room.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| How a read proves a queue | The list's hash is in the bank's leaf of the account tree, and absent for an empty list | A tree of queues under the rules' hash needs a second path, and a second proof of emptiness under rules 1 to 3. With the leaf, a ledger without waiting transfers has the same roots, snapshots and reads as before. |
| The list's hash | A hash of the transfers' cached hashes: 16 KB for a full list | Hashing the encoded list reads up to 214 KB for each change. |
| How the terms of a trade become content | They are encoded with the conditions, and mixed into the content hash | A field among the content would change the encoding of every batch. |
| What a cancellation names | A position, in a field of its own | Matching waiting transfers by the cancellation's keys would let a late refusal, which the payment key also signs, cancel a payment. |
| Marks | The `outcome` of the waiting record, so a read shows them and one hash covers them | A separate set needs its own hash and its own place in snapshots. |
| Which transfers a reset of time expires | Those whose position is below the reset's | A mark at the boundary would change the state between two epochs, which no block certifies. |
| The further block after a resolution | Only if it has settled something and an unfunded pair remains, or an epoch opens with waiting transfers. It is a hint outside the certified state. | After every resolution: offsetting leaves nothing that it could settle itself, so most such blocks would be wasted. Repeating the steps within one resolution is quadratic in the worst case. |

## Where the specification was silent

- **A batch that is rejected as a whole.** A transfer that would wait is `atomic_batch_rejected`. `insufficient_funds` would name a cause that the sender has asked to wait out.
- **A transfer that lacks funds and would also overflow its creditor** does not wait. It fails another check than that of funds.
- **A pair without funds stays a pair** for that pass. Its earlier leg is not offered to a later mirror image, so the matching depends on no balance.
- **The duplicate window.** It reached back to the last *batch* before a reset of time. A resolution can settle a UETR days after the last batch, so state sync would have forgotten that UETR. A resolution now counts as a batch there (mutant 54).
- **More than 32 members.** Any 32 can fill the ledger's 16,384 for up to seven days, and others then get `queue_full`. Shares would leave each of 10,000 members one transfer. Funded payments are not affected, an alert fires, and a suspension ends a member's transfers.

## What a block costs

`cargo run --release --example measure_queue`: 32 banks with 511 waiting transfers each, one thread, no signatures, the median of 31 runs on a busy machine.

| Waiting | A block of 10 batches | Of 300 | One bank queues one more | Each bank does | One block queues them all |
|---|---|---|---|---|---|
| None | 61 µs | 888 µs | | | |
| To random creditors | 58 µs | 1,013 µs | 199 µs | 1,540 µs | 14 ms |
| One cycle, in which each drop overdraws the next bank | 51 µs | 833 µs | 308 µs | 1,824 µs | 15 ms |
| Unmatched legs | 63 µs | 909 µs | 182 µs | 2,329 µs | 78 ms |
| Unfunded pairs | 45 µs | 784 µs | 694 µs | 3,411 µs | 68 ms |

Settling the whole cycle takes 7 ms, and queueing and settling 8,192 pairs 65 ms. Suspending a member of the cycle ends 1,022 transfers in 1,235 µs.
A snapshot of 2 MB is encoded in 4 ms and restored in 15 ms.

**Unchanged queues.** A resolution that ends nothing leaves a threshold for each account that owes: its funds plus the least amount that it lacked when one of its transfers was dropped.
Below all thresholds the same drops repeat, so the result is again empty. A block then makes one comparison for each such account, and one for the first expiry.
Balances that drift upwards pass a threshold now and then, which costs one resolution and raises it. The thresholds are no part of the state; every block of the tests is
also executed from a snapshot, which has none (mutant 56).

**Pairing.** The first version put all legs into two hash tables in each resolution: 3.7 ms with 16,352 unmatched legs and 5.3 ms with unfunded pairs, when one bank queued one transfer.
One bank could have caused that in every block. Each list now keeps its legs sorted until it changes, and a merge finds the pairs: 0.2 and 0.7 ms.

**Empty queues.** Against the commit before, `callgrind` counts 37 more instructions for each transfer, and no more hashed bytes. Times were too noisy to show that.
It first counted 116: a further caller had stopped the compiler from inlining a closure in the lookup of the two accounts.

**On real nodes.** `meridel-lab bench --voters 32 --duration-s 8`, at 20,000 transfers/s on one busy machine, three alternating runs each:

| `--waiting-transfers` | Cores of all nodes | p99 | Largest node |
|---|---|---|---|
| 0 | 12.3, 13.6, 14.2 | 60, 44, 45 ms | 102 to 104 MiB |
| 512 | 13.4, 13.2, 14.6 | 104, 51, 44 ms | 119 to 121 MiB |

On such a cluster, one funding motion settled 15,872 transfers in one resolution, in one run. No batch of a light load waited over 0.46 s.
`receipt` for it took 0.3 s and wrote 9.5 MB, `verify` 0.4 s, `audit` 0.4 s, and `queue list` of 512 transfers 0.2 s.

**Memory.** Two limits had assumed small values. A read reserved 6 kB of its client's budget, and one of a full queue can need 270 kB. The tree of uncommitted blocks counted only payloads, and each failed view can leave a sibling with a full resolution. Both count them now.

## Tests

The reference keeps each bank's transfers in ledger order, pairs legs by comparing their fields, and offsets by cutting every queue at what its account could pay if all that is left were credited.
The ledger sorts its lists, pairs by a hash, and drops single transfers. `crates/ledger/tests/queue` compares the two after each block, and the offsetting set with every combination of prefixes.
The reference knows no blocks either, so the simulator also asks it, for each certified state, whether a resolution would still end anything.

A campaign of 24,000 schedules, of which one in eight draws queues, had no failure. It queued 20,201 transfers, resolved 1,603 gridlocks and settled 1,251 trades.
Transfers waited through 2,243 epoch boundaries, 1,880 entries in a halt and 1,310 served snapshots, and resets of time expired 472.
