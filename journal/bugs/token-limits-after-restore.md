# A restore lifted a token's limits

**Found by** a model tester. A token paid its `daily_amount` twice, and one limited to 1.00 released another's suspended 9,000.00.

**Cause.** Only the journal knew the usage, and a retry was resumed before any limit.

**Fix.** On the first day on which a new or restored journal charges a token, the batches of that day that other journals have signed count against every token. Its signature waits for the first scan, and for the revocation of the replaced journal's signatures: the randomized test showed that a delayed batch passes the limit otherwise. A token that resumes another's payment is checked and charged as for a new one.

**Cost.** Entries name no token, so on that day a limit can refuse more than it must. The first such payment costs one entry. [limited-token-in-a-halt](limited-token-in-a-halt.md) has two regressions of this fix.

**Test.** `daily_amount_outlasts_a_restore_and_a_lost_journal`, `daily_amount_is_charged_only_once_no_lost_signature_can_settle` and `token_resumes_the_payment_of_another_only_within_its_own_limits`. Seen to fail with the fix disabled. The tester's script passes with it.
