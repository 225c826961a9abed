# A UETR in thousands of entries blocked its return

**Found by** a model tester. Any member could cause a permanent 503 with 6,000 unfunded transfers. Many lookups also delayed returns by seconds.

**Cause.** The check fetched the receipt of every entry with the UETR, with a fresh read for each 100, under a permit of the lookups.

**Fix.** It makes one fresh read, and joins the UETR's positions with the bank's own movements in the local index. It has its own permits.

**Cost.** None. Python's `build_return` still fetches each receipt, and has no timeout for the whole search.

**Test.** The tests in `returns.rs` cover the new search. The delay has no test in the project: the testers' two scripts failed before the fix and pass with it.
