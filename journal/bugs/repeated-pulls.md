# A lagging voter filled its own downlink with pulls

**Found by** the campaign at 7b5972a. In seed 120273, a voter on 10 Mbit/s was still 4,800 entries behind, 6 s after an overload had drained.

**Cause.** It pulled up to 32 blocks at once, and asked another source for each whenever a response was late. Every source answered, so most bytes were copies, and catch-up got one share of the link beside 30 others.

**Fix.** A block above one that is being pulled is requested at most twice, until it is the first.

**Cost.** If both sources of a later block are silent, it takes one more round trip.

**Test.** `without_responses_only_the_first_missing_block_is_requested_again_and_again`, which failed without the fix.
