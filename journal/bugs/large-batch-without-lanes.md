# Without lanes, one valid large batch stopped the ledger

**Found** by a model tester of progress: on 13 voters with relays and 10 Mbit/s, one file of 1.9 MB was followed by 750 s and 253 views without a commit.

**Cause.** The block with that batch needed about 10 s of link time, and no timer may depend on a size that the leader chooses. Each view change discarded the transfer. The client's hedges had
put the batch into many outboxes, and each origin sent it to each new leader again.

| Option | Verdict |
|---|---|
| Give a large block more time | Any leader could then buy time with padding. |
| Refuse what the block budget cannot carry | The batch is valid. |
| Drop a batch once no client waits | The batch still never settles, and a gateway waits for ever. |
| A large lane for each voter | Its owner sends n - 1 copies, and so does each hedged origin. |
| **Download the batch ahead of its block** | Chosen, and the only one built. [docs/protocol.md](../../docs/protocol.md#staged-batches) describes it. |

The leader also ignores the handoff of a batch over 64 KiB, with which any member could otherwise end each view.

**Cost.** Two new peer messages, up to 16 MiB at each node, and about log2(n) hops for such a batch. Single runs of `crates/sim/run load`, in which the number of batches varies with the random draws:

| Voters, Mbit/s, batch | Before | After |
|---|---|---|
| 151, 10, 413 kB | None of 2 in 41 s; 12 view changes | All 3 within 6.7 s; none |
| 65, 100, 413 kB | 8 of 9, p50 11.5 s; 7 view changes | All 8, p50 0.8 s; none |
| 65, 1,000, 83 kB | p50 118 ms | p50 **434 ms** |

**Tests.** In `staged_batches.rs`, `the_largest_batch_through_every_node_commits_on_10_mbit_s_and_delays_no_small_one`, `a_large_batch_outlasts_view_changes` and
`a_member_cannot_end_a_view_with_the_handoff_of_a_large_batch` fail without the fix. The others there test the new path.

**A fault of the first version.** It staged every batch over 8 KiB after *any* view change. With terms of 100 ms that was always, and bursts of such batches became too slow in three of 60,000 schedules.
Only a failed view has that effect now.
