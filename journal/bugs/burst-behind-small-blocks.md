# Without lanes, a burst waited a minute behind small blocks

**Found** by seed 4849 of the simulation: 29 voters on 10 Mbit/s, one block of 2 kB at a time, and a lasting load of over twice what commits. With the limit lifted, its last batch took 64 s.

**Cause.** An origin handed off 66 batches of 1 kB at once, as its first handoff window of 64 KiB allows, and so could refuse none. It then had an equal share of the blocks, about one batch a second.
That window is four blocks of the usual first size, but 32 of these.

**Fix.** The small batches at the leader are at most twice `target_block_bytes`, plus the origin's commits of the last second. The default settings never reach that bound.

**Failed.** Giving the longest-waiting sender the unused turn of large batches doubled that origin's rate, which was too little, and departs from equal shares.

**Cost.** With a low `target_block_bytes`, a burst on an idle ledger needs a few more round trips. With the default, a whole window can still [wait many seconds](../../docs/guarantees.md#what-is-not-promised) on slow links.

**Test.** In `a_burst_at_the_start_of_a_lasting_overload_is_answered_in_time`, 51 of 60 batches are unanswered after 5 s without the fix. `a_burst_of_twenty_blocks_commits_on_an_idle_ledger` shows that no burst is refused needlessly.
The fix also changes the later draws of seed 4849, so that seed's pass is no evidence.

## Large batches

Seed 4849 failed again at 5edeff00, alone in 100,000. The bound covered only small batches, so each origin had offered eight of 8.4 kB, of which about six commit in a second for all origins together.
It now covers each size class. `campaign --plan-seed 4849` then had no failure in 48 runs and a longest wait of 6.1 s, against two failures and 15.6 s.

**Failed.** Repeating an origin's oldest batch first after a view change left the run unchanged: the waiting batches were staged, not handed off.

**Test.** In `an_origin_keeps_at_most_one_large_batch_waiting_behind_small_blocks`, 196 of 232 batches are unanswered after 5 s without the fix, and 18 with it.
Those are the known issue on batches below the staging limit.
