# A voter with a slow downlink fell behind without bound

**Found by** the campaign: seed 81249 at 7b5972a, and 349144 at ef9d665. In the second, a voter on 10 Mbit/s had 285 of 7,514 entries after 22 s.

**Cause.** With lanes on a local network, the others commit hundreds of blocks a second. Their votes and statuses alone exceeded its downlink. They arrived ever later, and catch-up got one connection's share of the link.

**Fix.** A voter gets no votes once it reports a commit over 128 blocks behind the sender's, until it reports a later one or casts a current vote. Only its own report decides that.
In four simulated runs of 12 s its lag stayed below 640 entries, or 2 s, instead of growing to 2,400 or more.

**Cost.** A voter that has just caught up can miss the votes for one block. The slow one still refers a third to two thirds of its batches to other nodes, and its complaints cost up to two more view changes in those runs.

**Test.** `a_voter_whose_downlink_cannot_carry_the_votes_keeps_up_by_catch_up`, which failed without the fix.
