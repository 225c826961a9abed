# A UETR in thousands of entries blocked its return

**Found by** a model tester. Any member could cause a permanent 503 with 6,000 unfunded transfers. Many lookups also delayed returns by seconds.

**Cause.** The check fetched the receipt of every entry with the UETR, with a fresh read for each 100, under a permit of the lookups.

**Fix.** It makes one fresh read, and joins the UETR's positions with the bank's own movements in the local index. It has its own permits. Python's `build_return` does the same.

**Cost.** None.

**Test.** The tests in `returns.rs` cover the new search. The delay has no test in the project: the testers' two scripts failed before the fix and pass with it. Python's `test_a_return_fetches_no_receipt_however_many_entries_have_its_uetr` fails without the fix.
