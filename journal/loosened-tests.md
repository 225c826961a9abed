# The tests that 0.5.0 loosened

A model listed the tests that became weaker between 0.4.0 and 0.5.0. Another model, which had written none of them, restored or reviewed these.

| Test | What had changed | Now |
|---|---|---|
| `a_padding_leader_is_replaced_without_lanes` | It padded two and four times as much | It has the old input too, after [a fix](bugs/light-padding-leader.md). |
| `consecutive_epoch_changes_do_not_starve_batches` | The mean of the open batches replaced one sample | The old sample passed by its phase: in 0.4.0, 100 samples ranged from 84 to 205, and over two fifths exceeded the limit of 150. Now they range from 71 to 182. Three quarters must be within 150, which 0.4.0 fails, and all within 205. |
| `groups_follow_the_sites_two_seconds_after_a_start` | A sixth of the proposals could cross sites, with slower packets | It has the old load and allows none again, and passed without a fix. The harder load is a second test. |
| `known_issue_flooding_leaders_delay_one_bank_for_seconds` | One of three seeds could wait any time | Each must stay under 2 s again: 967, 867 and 1,856 ms. Nothing was fixed for that, and the waits over 0.5 s remain a known issue. |
| `known_issue_rare_schedules_miss_a_limit_on_progress` | Its nine seeds were dropped | `the_seeds_that_missed_a_limit_in_0_4_0_keep_it` requires all nine to pass. Plan 23240 is among the plans again. Plan 597186 passed 12 of 12 runs, which an ignored test repeats. |
| `catch_up_is_as_fast_if_the_peers_use_smaller_blocks` | It waited 1 s before each restart | The reason holds: the simulator reports a crash late at random, which is no part of catch-up. But the immediate restart was lost. A second test has it, timed from the node's connections, with the same margin of 10 ms. |
| `a_block_hashes_only_the_paths_of_the_members_that_it_touches` | Its limit allowed four trees, not three | Not weaker. The limit is the exact cost of six levels in each tree, and the fourth tree replaced a list whose cost grew with the members. |
| `test_a_padded_answer_is_refused_before_it_is_decoded` | 90,000 transfers became a quarter of the limit on values | 90,000 are no longer refused: the limit had to rise for a resolution of 344,000 values. But the test followed any further rise, so it now states a number, 125,000. |
| `faulty_leaders_cannot_steer_the_view_skips_past_every_correct_leader` | Since the order of leaders changes, steered skips would end with the first rotation, perhaps within the limit | It also requires that the first correct leader commits the batch, which any skip past it breaks. |
