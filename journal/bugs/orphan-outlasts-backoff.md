# A backoff delayed `predecessor_missing`

**Found by** the campaign at 7b5972a. In seeds 172809, 197375 and 199524, a node of an idle ledger still held a batch without a predecessor after 5 s.

**Cause.** The wait was two timeouts with their backoff, which does not fall while nothing commits. In 197375, the next scan for such batches had been scheduled while the timeout was seconds long.

**Fix.** The wait is at most 3 s, and the scans follow it. It still starts again after a failed view.

**Test.** `a_long_view_timeout_does_not_delay_the_refusal_for_a_missing_predecessor`, which failed without the fix.
