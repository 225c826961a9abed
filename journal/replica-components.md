# The replica as components

**Problem.** At 2cb60cb, 37 files implemented `Replica`, and 35 of them formed one call cycle. Any of them could change almost any field, and 18 could call any method of the store.
So a rule could be tested only in a cluster. The features of 0.5.0 made that worse, although they came with a directory for each subsystem (52847f6), one table of timers (8853ce9) and a first component, the pacemaker (d2fe72c).

**Rule.** A component is a struct with private fields. It takes events and read-only views, returns outputs, and has table tests without a cluster. What stays in `impl Replica` connects components.

## Counts

They come from the source text, without tests, and are proxies. The deletion of [trees](hubs-and-trees.md) and the rewrite of the relays have their own columns, since they changed behaviour.

| | 0.4.0 | Before (766001f) | Without trees (5ea1444) | After (8ef8303) | With the new relays (5edeff0) | Target |
|---|---|---|---|---|---|---|
| Files with `impl Replica` | 37 | 42 | 40 | 25 | 24 | 24 |
| Methods of `Replica` | 419 | 521 | 479 | 278 | 274 | 280 |
| Numeric constants in the crate | 309 | 485 | 438 | 431 | **438** | 260 |
| Uses of the data path's flag, such as `has_lanes` | 107 | 114 | 114 | 119 | **120** | 0, with one path |
| Files that use the replica's store | 18 | 20 | 20 | 17 | **17** | 3 |
| Files outside the rules' crates that match on outcomes | 8 | 2 | 2 | 2 | 2 | 2 |
| Doc comments that begin with a pronoun | 74 | 66 | 11 | 0 | 0 | 0 |

The bold figures **miss** their targets. The flag remains because measurements kept both data paths.
The methods only just meet theirs: five private ones were inlined, and with them the count would be 279.

## What moved

| Directory | Commits | Now components | Files; methods of `Replica` |
|---|---|---|---|
| `data_path/` | 725cb40, 3774458, 8d3cd07 | Admission, waits, omissions, staging, the path's selection, feeding, the contents of packets, handoff limits, acknowledgments and the server of pulls. 31 table tests. | 11 to 6; 131 to 63 |
| `sync/`, `persistence/`, `queries/`, `execution/` | f36e9b3, 3593c55, 7d9e918 | The decisions of recovery, catch-up, state sync, transfers, serving, repair and queries. 53 table tests. | 13 to 8; 147 to 73 |
| `ordering/`, `view_change/`, `peers/` | 25a384e, 4fa5242 | Health, clocks, the inbound filter, pending keys, the fraud monitor, the commit queue, the proposer, the vote window and the timeouts. 41 table tests, each of which failed under a planted change. | 12 to 8; 185 to 116, a few of them by the other steps |

`Storage` holds the store, and lends out narrower interfaces: the log, a reader and a writer of the history, and a read-only duplicate table. Only the log has a single owner.
A search for the old field, `store`, now finds one file, but only because the field is named `storage`. 17 files use that.

## What did not, and why

| Left as it was | Reason |
|---|---|
| Sequences that order a log write, an update of the signer and a commit | That order is the safety rule, and is easiest to check in one function. |
| Accepting a cut, placing batches, and collecting the status | Each only sequences many components. |
| The fields of `Replica` are visible in the crate | The `routing` modules are siblings of `replica.rs`, and need them. |
| One store behind three traits | One append and one checkpoint each span its parts. |
| One type for both data paths | They share most of their state. |

These ways to lower the counts without changing the structure were ruled out: functions or contexts that take the whole replica, joining files, inlining constants, and moving components to another crate.

## The target for constants

It was set against the 309 of 0.4.0, and counted on the deletion of one data path. Both stayed, and the new mechanisms added about 130 constants.
Only about 16 named the same quantity as another, derived from one or were dead, and fixes in between added others. The rest are separate tuning values, about 250 of them in `data_path/`. Fewer would take fewer mechanisms.

## Checking that behaviour is unchanged

`crates/sim/run replay SEED` ends with a digest of all events, which a move must not change.

| Step | Compared | Result |
|---|---|---|
| The deletion of trees | 24 seeds | 23 equal. Generated strategies draw differently. |
| `data_path/` | 152 seeds and 4 load runs | Equal, but only with the simulator's cost of a hash set to zero, because the move dropped redundant hashes |
| `sync/` and its neighbours | 400, 1,000 and 1,000 seeds, for its three steps | Equal |
| `ordering/` and its neighbours | 84 seeds, three with 31 voters and one with 70, for each of its two steps | Equal. A first attempt differed in 21, apparently because choosing the collector of timeouts eagerly cost a hash. |

**Cost.** Around the move of `data_path/`, the replica's share of the simulator's processor samples was 24.8 to 27.1% before and 27.2 to 29.2% after, in three runs each. The total time was too noisy to compare, so a small cost is possible.
