# `benchmarks/drills` failed without arguments

**Found by** a model, in 0.5.0. The script ran every drill that the lab's help lists, and `strategy` needs a file.

**Fix.** That drill gets `strategies/dropped-handoffs.json`. All 52 files would take 78 minutes, and the simulator runs them.

**Test.** None runs the script, whose drills take 20 minutes. Its entry for `strategy` was run by hand on a small cluster.
