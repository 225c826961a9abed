# On slow links, a view's first block outlasted the view

**Found** by a model tester: a minute after one pause of their leader, 65 voters on 10 Mbit/s still changed views. The simulator showed it on 2 of 8 seeds.

**Cause.** A view's first block went directly to every member, because relays dropped its justification. With Ed25519, that has two quorums of signatures: 6.5 kB for 65 voters, and 420 kB in all.
Its certificate took 395 to 457 ms, against a timeout of 315 ms. In a view that survived, the next blocks waited behind those copies, and the budget fell to its least size.

**Fix.** A first block whose justification exceeds 4 KiB goes through relays, which attach the one that they have verified. It is repaired like any other block. Smaller ones, and thus those of BLS ledgers of a few hundred voters, still depend on no relay.

Twenty of those voters pause for 4 s, at 30 batches/s. The runs after the fix also have the [new block budget](../busy-processors.md), and the simulated ones the rule that an outage's backlog is refused later.

| Six simulated seeds | Before | After |
|---|---|---|
| The first block's certificate, ms | 395 to 457 | 150 to 207 |
| View changes | 8, 8, 5, 15, 7, 10 | 6, 5, 6, 4, 5, 6 |
| Refused or unanswered of about 490 batches | 48, 54, 28, 203, 33, 94 | 8, 3, 11, 1, 3, 10 |

With eight seeds, every batch was answered, and those of the last second took at most 550 ms.
On real processes, with one pause of the leader in 45 s, 3cda72f7 had 22 and 30 view changes and a p99 of 4.4 and 10.5 s. In alternating runs, 15d05864 had 2 and 2, one of them the end of a term, and 1.1 and 1.0 s.

**Cost.** With over 42 voters and Ed25519, a new view takes one more hop, and faulty relays can delay its first block by a repair.

**Test.** `the_next_leader_of_sixty_five_voters_on_10_mbit_s_commits_soon_after_a_crash` allows 400 ms for the first commit. That takes 262 ms, and 507 ms with direct copies. It failed without the fix.

## With lanes

Seed 55000023 of `campaign --voters 50 --no-wide-area` committed nothing for 6 s. A cut has no relays, and 49 copies of its two quorums take 10 Mbit/s about 200 ms. Voters complained about overdue work after 160 ms.
The view changes were quick, so they blamed each leader, and the backoff needed nine views to double. A crash of the leader showed the same on idle links.

**Fix.** With lanes, Ed25519 and over 32 voters, the timers of a view start later by the time of the additional copies on 10 Mbit/s: 121 ms for 50 voters, and 252 for 64.

| One crash on 10 Mbit/s, simulated: view changes; longest wait in ms | Before, two seeds | After, one seed |
|---|---|---|
| 50 voters, 5 batches/s | 14, 14; 1,741, 1,742 | 1; 254 |
| 64 voters | 12, 12; 2,800, 2,795 | 1; 394 |
| 50 voters, 30 batches of 4 kB a second | 20, 19; 3,367, 3,120 | 1; 1,767 |

Seeds 55000023 and 55000049 pass with it, and so do 30 new schedules of 44 voters. Seed 2 with `--plan-seed 55000023` still misses a limit under overload, which is not traced. Ending the reduced limit of the next leaders while links have queues had changed neither.

**Cost.** In such a cluster, each leader that answers pings and proposes nothing gets that much more time, on fast links too. Up to 32 voters nothing changes.

**Test.** `one_crash_costs_fifty_voters_on_10_mbit_s_one_view` is the first row with a load of 1 s.
