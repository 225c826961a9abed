# A voter with a full uplink replaced a correct leader

**Found** by `only_faulty_leaders_are_replaced_and_all_but_the_first_quickly`, once the order of leaders was shuffled: on links of 5 Mbit/s, 4 of 8 seeds had a fourth view change. Runs on separate machines also had handovers without a fault while single hosts stalled; their cause was not traced.

**Cause.** The largest bank's uplink was nearly full, and its lane reached the leader later than it reached a quorum. To the owner that looks like a leader that delays its work, so it asked for a handover after half a timeout.

**Fix.** A voter whose median link has had a queue of 10 ms within the last view timeout waits for two timeouts instead. Faulty voters cannot move that median. All 8 seeds now have three view changes.

**Cost.** A leader that censors one such voter keeps its view about 0.4 s longer.

**Test.** That test, which failed before the fix, and `only_lasting_delays_of_own_work_need_a_handover`.
