# Running a gateway: priorities, failover, backups and speed

## Ordinary use locked a bank out

| Problem | Chosen | Not chosen |
|---|---|---|
| Held payments filled the one backlog | Limits of their own. A copy that will wait behind another counts there too: my first version let such copies grow without a bound. | A larger shared limit only moves the failure. |
| An urgent payment waited 19 s behind five payroll files on 20 Mbit/s links | A chain of predecessors for each priority, and 20,000 instead of 50,000 transfers in flight. It now takes 0.2 to 0.4 s, also when sent 1 or 3 s after the files. | No predecessor for urgent payments would lose their order among themselves. |
| `NONREF` was a batch id, and the first UETR as an id kept AM04 for good | A generated id, and the next one in a hash chain once it is used up without moving money | A random id makes a retry AM05 instead of ACSC. An id with `CreDtTm` does that too, and pays twice if a transfer has no identifier. |

My first generated id covered the value date always. A test showed that a message with no identifier at all then paid again under tomorrow's date.

## Failover

Batch ids and UETRs already make two gateways pay each message once. They do not cover a withdrawal: the first site pays a held payment that the second has withdrawn.

| Option | Verdict |
|---|---|
| A lease between the sites | Needs a third site and clocks, and a paused gateway still signs after its lease. Not built. |
| A fencing number in each batch | Needs no other bank, but a new ledger rule. Not built. |
| One payment key for each site, and `replace-key` (**chosen**) | The ledger enforces it today, also against a first site that was broken into. It costs a quorum's approvals, which can be collected ahead. |

A backup has the same hazard backwards in time, since a payment in it may have been withdrawn later. So the backup marks its pending payments as suspended,
and only an entry in the ledger or the sender's repetition decides them.

## Speed

The target is 20,000 single-payment messages a second, and the busiest bank needs 5,000. **Neither is reached with UETRs.** `perf` showed the journal thread
as the limit, mostly in SQLite's B-tree search: a payment took about 70 statements, since each insert also reads and rewrites its predecessor.

A verified row proves the whole interval up to the next key. So a cache of rows answers reads for absent keys too, and each changed row is written once in a commit.
In the same commit (8c87f1b), a group ends after 40 ms instead of 256 operations, and the deletions of signatures share a page. I did not time the three apart.

`time_throughput` with 512 senders, random ids, four voters and a new journal. Three alternating runs on a shared machine with a load average of 40 to 65:

| | Messages a second | Journal CPU for each, µs |
|---|---|---|
| Before, with a UETR | 3,365, 2,692, 2,112 | 256, 298, 327 |
| After, with a UETR | 4,333, 2,843, 3,080 | 186, 243, 247 |
| Before, without | 4,913, 3,353, 2,959 | 169, 237, 219 |
| After, without | 5,755, 3,913, 4,242 | 139, 163, 169 |

A first pair of runs suggested a factor of 2.1; the alternating runs show 1.3. The other threads take about 180 µs for each message. A file of 10,000 UETRs did
not change: 0.53 s as JSON before and after.

| Also tried, one run each | Journal CPU with a UETR, µs |
|---|---|
| No change | 282 |
| Pages of 2 KiB | 336 |
| Pages of 1 KiB | 429 |
| A small page cache, and memory-mapped reads | 304 |

What remains is about eight random pages for each payment, two of them for its UETR: the claim at acceptance and the settlement. 20,000 a second leaves 50 µs, which
no B-tree with that many random writes can meet. It needs sorted runs with Bloom filters, which `meridel submit` must be able to share. A redo log in front of the B-tree
would only help while the journal is small enough for several keys to share a page, so I did not build it.
