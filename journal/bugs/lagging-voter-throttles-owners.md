# A lagging voter throttled the busiest correct owners

**Found** on 31 machines at 150,000 single payments a second. A voter on a starved host was 0.5 to 0.8 s behind, and its connections to the owners of two lanes of 3 and 4 MB/s closed every 6 s, until 17 s after the load.

**Cause.** An owner restarts its lane for a voter that is behind its commits. The voter drops what no block has used yet, and charges the owner for that: 3 MB are a throttle of 15 s.
Only a catch-up paid for such debts, and this voter still rebuilt every block.

**Fix.** While a voter rebuilds blocks over 100 ms after their cuts, each range pays twice its bytes of its owner's debt, and ends a throttle. A liar thus gains at most twice what it gets ordered, and only at a voter that is late.
A throttle can still begin while no block completes. The catch-up that follows pays for it.

**Test.** `a_voter_that_lags_without_a_catch_up_throttles_no_correct_owner` counts one throttle without the fix.
