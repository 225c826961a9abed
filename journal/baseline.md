# Baseline

Baseline commit: 37e8e84cb60cba05a1540c24bf807d78bf5e0fcb

It has the tag `baseline`. It is the first commit at which the whole path ran, and every check below passed there on the
first attempt. Later speed work is compared with it; see [measurements.md](measurements.md).

Hardware: a quiet 32-core machine (a virtual machine on AMD EPYC without AVX-512 IFMA, 125 GiB, Linux 6.18, ext4 on one
virtual disk). All 31 nodes and the load generator share it. Each figure is from one run.

| Check | Result |
|---|---|
| `meridel demo` | 31 processes settle a CSV batch. With the cluster stopped, `meridel verify` accepts the receipt, and refuses each of 88 copies with one JSON value changed. |
| `meridel-lab bench --duration-s 60` | 20,024 transfers/s, nothing unanswered, no violation, 1 view change |
| Latency | p50 30.2 ms, p99 52.3 ms, p99.9 123 ms, maximum 157 ms |
| Peak memory per node | median 79 MB, maximum 91 MB |
| CPU | 16.7 cores for the 31 nodes |

Each drill ran at 2,000 batches/s and 200 reads/s on 31 voters.

| `meridel-lab drill` | Result | Figure |
|---|---|---|
| `kill-leader` | passed | longest wait 72 ms |
| `kill-voters` | passed | p99 44 ms with 7 dead, 108 ms in the 5 s before |
| `kill-all` | passed | a receipt 825 ms after the restart |
| `old-disk` | passed | votes after 511 ms |
| `empty-disk` | passed | votes after 691 ms |
| `lose-quorum` | passed | nothing commits with 8 down; a receipt 679 ms after one returns |

The drills' fault-free p99 (90 to 108 ms) covers only the first 5 s of a new cluster and is twice the 60 s figure, so their
ratios to fault-free p99 are too favourable at this commit.
