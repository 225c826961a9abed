# A test of false pull responses passed by chance

**Found** by CI, which refused a side branch because `strategies_against_lanes_reach_honest_nodes` failed.

**Cause.** The test is deterministic: three runs on that branch failed with identical counters. Its case `false-pull-responses` required that an honest voter pull from a liar within one second. That happens
at most once in such a run, and not at all in 7 of 20 seeds on main, so any change to the replica could fail it. The replica has no fault here.

**Fix.** `false_pull_responses_reach_honest_nodes` replaces that case. It drops the honest sources' responses, so that a liar is asked, and requires the same counter in each of eight seeds.
