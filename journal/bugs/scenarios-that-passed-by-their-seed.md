# Four faults behind scenarios that passed by their seed

**Found by** a model, when a change of the round trip's estimate broke scenarios that it did not concern. On other seeds they failed in 0.5.0 too. Each row counts the simulated seeds that missed the test's own limit.

| Test | Cause | Fix | 0.5.0 | Now |
|---|---|---|---|---|
| `an_owner_that_the_leader_omits_hands_off_its_batches` | An owner knew that it lacked cuts only at a tick that found an uncommitted block. A pulled block commits within 4 ms, and ticks and blocks are both 10 ms apart. | The view remembers whether its last committed block was pulled. | 5 of 16 | 0 of 16 |
| `a_lane_is_ordered_although_a_liar_and_a_lagging_voter_do_not_acknowledge_it` | The owner acknowledged more than its window had let it send, so the leader could not check that. The lane lacked one holder, and the window waited for the commit. | For a late lane, an owner with such an acknowledgment holds what the leader has. A faulty owner could claim that anyway. | 10 of 32 | 2 of 32 |
| `bursts_do_not_raise_the_send_window_beyond_what_the_uplink_carries` | No status left during a burst, so a window of 28 KiB saw no delay for a second and quadrupled. | A full window that is acknowledged late does not multiply for a second. | 2 of 32, and 6 with the new distance | 1 of 32 |
| `staged_batches_on_slow_links_leave_room_for_blocks`, 13 voters | The leader's wait for the last voters also ran while they downloaded its other batches. They missed the block, and refused their clients. | The wait starts at their last download of a listed batch, within the same upper limit. | Refusals in 1 of 16, and in 8 with the least of six pings as the distance | Refusals in 0 of 24 |

**Cost.** Six files on 10 Mbit/s take 26 s instead of 25, and over the test's 30 s in 2 of 24 seeds. A liar that claims other listed batches late can use up the leader's whole wait of 16 s for 2 MB.

**Open.** The remaining misses of the second test are single view changes, when the quorum needs either the liar or the slow voter. That of the third is a message of just over 48 KiB. Neither was traced.
Nor was `sixty_five_voters_on_10_mbit_s_carry_their_load_again_after_a_pause_of_the_leader`, which misses on 2 of 8 seeds, as in 0.5.0.

**Failed.** Denying a window its growth after a sample of twice the target left 4 of 24 bursts, because those bursts have no sample. Giving a late lane 24 KiB in each round trip instead of 8 left 8 of 32 misses by itself.

**Tests.** The first now runs six seeds, of which two missed its limit on the code of 0.5.0. `an_owner_holds_its_late_lane_although_its_acknowledgment_is_ahead_of_the_leader` forces the second, and was not run without its fix. The third and the fourth failed on their own seeds
with the new distance and without their fixes; no test forces them.
