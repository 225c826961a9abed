# The drills on limited links failed now and then

**Found** in the tests. Two small drills were left out of them for that reason. `saturated_links` failed once, on 32 shared cores at a load average of 160, and its output is lost.

| Runs on seven voters | Passed | The generator's longest lag |
|---|---|---|
| All three commands, release build of d4eb8ed, load averages of 35 to 83 | 75 of 75 | |
| All three, test build of ef9d665, two at a time on that busy machine | 240 of 240 | |
| `saturated_links` on 4 cores, with 4 busy loops for each | 10 of 10 | 24 ms in the run that was read |
| On 2 cores, with 12 for each | 16 of 16 | 0.9 s |
| On 1 core, with 20 | 7 of 12 | 3.3 to 9.1 s in the failed runs |

**Cause.** Only a lack of processor time has reproduced a failure. The lab's own process, which also simulates the links, then got 0.07 of the 0.3 cores that it needs, and left operations unanswered that the nodes had
committed. An earlier series lost 9 of 24 `limited-links` runs, all while 151 other nodes ran. The one failure's cause cannot be proven without its output.

**Fix.** The tests themselves added such load, since they started these drills beside 30 other clusters. `crates/lab/tests/link_drills.rs` now runs them one at a time, after those have ended.
It has the two drills that were left out, `limited_links` and `saturated_links_of_4_mbit_s`. No condition or load has changed.

They also run at nice value -20, so that other processes cannot starve them. On one core with 60 busy loops, `saturated_links` then passed 3 of 3 runs, and without it 0 of 3.
Only root may raise a priority, so for another user a starved machine can still fail them. So can a saturated disk.
