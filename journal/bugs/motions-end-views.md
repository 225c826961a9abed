# With lanes, a backlog of motions ended one view after another

**Found by** the campaign at 7b5972a, in seed 126239, which has no fault. With default settings, 31 voters on 10 Mbit/s and a crashed leader, none of 21 motions committed in 5 s and 14 views.

**Causes.** Proofs and motions travel inside the cut. Each new leader put up to 32 KiB of them into its first one, whose 30 copies took several timeouts. Meanwhile every voter repeated every overdue motion to the leader, and filled its downlink.

**Fix.** After a failed view, all copies of a cut together have about 32 KiB of inline items, and at least one item. A voter forwards and times one watched proof or motion at a time, as it already did without lanes.
The 21 motions then took 3.0 to 3.1 s in three seeds, against 7.9 s or more with the smaller cuts alone.

**Dropped.** Slower repetitions instead gave 5.0 to 6.2 s. A limit on every cut gained little, and made eight motions take up to 2.2 s instead of 0.75 s.

**Cost.** After a failed view, simultaneous exclusions can take more epochs. A leader that omits several proofs is timed for the oldest first.

**Test.** `a_backlog_of_motions_does_not_end_one_view_after_another_on_10_mbit_s`, which failed without the fix.

## The leader's own link

600 motions on 7 voters with 10 Mbit/s took 4.1 to 5.6 s in 12 seeds, and 11 to 14 views, although the link needs 1.7 s. The test had one seed, and passed by chance until another change of timing.
The leader kept 12 small cuts in flight, so its own votes queued behind them, and each view lost about ten blocks. It now adds no item while the copies of its unprepared proofs and motions reach a limit.

| Change | Seconds in 12 seeds |
|---|---|
| An origin forwards a half to a seventh of a block | 3.9-5.6 |
| A limit of 32 KiB; 64 KiB | 5.2-5.7; 2.9-3.6 |
| 96 KiB; **128 KiB** | 2.6-3.2; 2.6-3.2 |

`a_backlog_of_motions_does_not_fill_the_link_of_each_next_leader` now has four seeds, and failed without the limit.
