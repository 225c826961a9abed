# An index of the history

## Problem

`lookup`, `statement` and `feed` read all banks' entries from the nodes, because only that shows that none is omitted. A lookup of 0.2.0 took
1.0 to 1.2 s at 2 million transfers, which is about 50 minutes at a year's 6 billion. An opening balance added up the history before or after its day. In the gateway,
eight lookups took every permit, and the feed got 429.

## Where the index lives

Only the chosen option was built. The others were ruled out by reasoning.

| Option | Why not, or why |
|---|---|
| In the node, unauthenticated | A node could omit a match. |
| In the node, under the state root | It proves absence, but every voter would update a Merkle map of all identifiers for every transfer, on the critical path. |
| Ask f + 1 nodes with their own indexes | Every node stores it, and every lookup costs f + 1 of them. |
| **At the bank, from verified pages** | Chosen. No rule changes, and it answers without a quorum. The bank must read the history once. |

## How it is stored

Peak load adds up to 42,000 random keys a second to billions, and the gateway, commands and Python use the index at once.

| Option | Why not, or why |
|---|---|
| SQLite, like the journal | Past its cache, each random key rewrites a page. It also needs a checksum chain to notice a missing row ([gateway-journal.md](gateway-journal.md)). |
| fjall, RocksDB | One process writes, so a command would depend on a running gateway. Damage means a rebuild of everything. |
| **Immutable segments by range of positions** | Chosen. The records of a range are a function of the ledger, so writers need no lock, overlaps are harmless, and damage costs one range. Python reads them with the standard library. |

- Identifiers map to positions only, and a lookup fetches the receipts. So the index holds no copy of other banks' entries, a hash collision only costs a receipt, and a
  match is proven again. The price is that a lookup needs one node.
- The bank's own movements are stored whole, with the balance before each. A receipt for each would cost more than the scan that it replaces.
- Time is indexed by runs between resets. A reset rebuilds nothing, and the tests compare statements byte for byte with those of the scan, across two resets.
- **A failed merge rule.** "Merge neighbours that add up to four times the largest" left 41 segments for 230 MB in a test with uneven flushes, since small
  segments stayed between large ones. Now a segment counts as large as any later one.
- **A hole found in review.** A follower that only polls believes a node that returns empty pages, falls behind, and then refuses lookups for good. It now also
  catches up to a fresh read every 5 s.
- Three `meridel index` processes at a time were killed 30 times while they built one index three times over. Each statement of 666,667 movements equalled the scan's.

## Figures

[docs/history.md](../docs/history.md#speed) has the table. The benchmark writes a certified history with ten UETRs a batch, starts four nodes on it, builds the index,
and checks each lookup's positions and each notification. The machine was busy throughout, so the differences between the two sizes are noise. Earlier runs had
gateway lookups at p99 5.8, 6.1 and 13.5 ms (2 million) and 10.0 ms (20 million). Building took 1.7 and 2.1 µs of CPU for each transfer. A lookup from Python took 13 ms at 2 million.

Not measured: a history beyond 20 million transfers, and a disk whose host has no cache. Segments stop growing at 16 GiB, so beyond that a lookup reads a few more blocks for each 4 to 16 GiB.
The written history has one ledger time and no references; the references that were looked up are recent.

## Notifications

The first runs showed 1 ms after the debtor's receipt, and the next 18 ms. The first guess was a delayed TCP acknowledgement. In fact the fast runs were those in which the creditor's node led.
The leader sends a commit certificate at once only to nodes with a client in the block. The others get it at an interval of a fifth of the view timeout, at most 100 ms. The benchmark
now uses a creditor that does not lead.

| Five simulated sites, 10 voters, 100 credits | p50, maximum after the debtor's receipt |
|---|---|
| The interval as it is | 8.9, 53 ms |
| At most 25 ms (`MAX_PUBLICATION_INTERVAL_US`, not kept), two runs | 12.5, 38 ms; 11.0, 45 ms |

The debtor's receipt is itself a network delay after the commit, so between sites the tail misses 50 ms. The shorter interval costs every node more verifications, and its
effect on latency at peak was not measured.

A long poll at first began with a fresh read. At peak that gave p99 6 ms, because the read made the bank's node a client of nearly every block, but it cost the ledger a read for each page.
The read now starts after 20 ms, and p99 is 33 ms.

## A new journal still reads 90 days

The index does not spare that, and the journal is unchanged.

- A journal is new after an upgrade from a version without an index, or after its directory is lost or moved away. The index is then usually gone too, and building it reads more than 90 days.
- The journal could ask the index for each payment instead. A batch of 10,000 transfers has up to 40,000 own and derived UETRs, nearly all absent, and without Bloom filters each
  costs several blocks in every segment. So the copy would have to go on in the background, and every reader of the journal's tables would need a second source until it ends.
  That is the code that prevents double payments.

A [backup](../docs/gateway-operations.md) of the journal avoids the wait.

## No receipt for one transfer

The formats do not allow it. A leaf of the history is the SHA-256 of the whole encoded entry, and the bank signs one hash of the whole batch. A verifier needs every byte of both.
Giving it the hash state before the transfer hides only the earlier transfers, and proves nothing about where a transfer begins. A proof for one transfer needs a Merkle tree over
transfers and outcomes inside the leaf, with a salt for each, since a neighbour's hash is otherwise guessable. That changes every leaf, the signature and both clients, adds two hashes for each transfer on the
critical path, and does nothing for existing entries. A transfer that must be shown alone can be submitted as its own batch.
