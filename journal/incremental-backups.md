# Incremental backups

## Problem

A full backup copies the whole history, 400 GB for each year, although a day adds 1.1 GB.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Update one backup in place | An interruption damages the only backup, and there are no generations. |
| A chain of deltas | A new format. A restore needs every link, and pruning needs a merge. |
| `rsync` of the data directory | Not consistent while the node runs. |
| A new directory with hard links into the previous one | Chosen. Each backup is a complete data directory, so restore and verification are unchanged. |

## What may be shared

- Sealed segments of entries, offsets and the tree follow from the chain alone. Their last page is compared all the same, since two test clusters can share a genesis.
  Epoch links and the suffix after a state sync can differ under one name, so they are always copied.
- A run of the duplicate table cannot be trusted by its id, which a restored store issues again. Copying every run would write 3.4 GB each time at the design load, three times a day's history.
  So both copies are read, and linked if their records are equal.
- Reading all shared segments by default would make the time grow with the history again. It is the option `--verify-previous`.

## Measurements

`meridel backup` of a paused `measure_history` store of 4.7 GB, 0.1 GB of entries after the previous backup. Release build, a busy machine, no cache eviction, alternating runs.

| Backup | Seconds | Written |
|---|---|---|
| Full | 15.6, 10.0, 9.7 | 4,713 MB |
| Incremental | 0.92, 1.17, 1.22 | 352 MB |
| With `--verify-previous` | 1.38, 1.43, 1.56 | 352 MB |

The incremental one passed verification after its predecessor was deleted. That took 198 s, twenty times a full backup, and `restore` does the same first. It was not profiled; it looks up each of 55 million UETRs.
