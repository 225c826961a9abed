# A test of catch-up under a flood compared two random draws

**Found by** `requests_of_excluded_members_starve_no_voter_that_missed_the_exclusions`, which failed with 0.38 s against 1.69 s after an unrelated sync had shifted the simulator's random stream.

**Cause.** The restarted voter takes 12 silent excluded members for voters, and each one that it draws costs a timeout. The test compared one run without a flood with one under a flood, and so mostly compared their draws. Over seeds 1 to 12, the catch-up took 0.38 to 2.3 s without the flood (10.9 s in all), and 0.40 to 3.3 s with it (11.7 s). The flooded run was the faster one for 6 of the 12 seeds.

**Fix.** The test compares the sums over those 12 seeds, with the same factor of two. Its other limits, including 5 s for each catch-up, now hold for every seed instead of one. The node is unchanged.

**Not chosen.** Limiting the new sync to observers would probably have restored the old draws, and hidden the cause. Asking further peers after shorter delays would bound the wait, but can fill a slow link with several snapshots.
