# The payment list showed a settled batch as rejected

**Found by** a model tester of the gateway. The gateway had refused it as similar, and `submit --allow-similar` had then paid it.

**Cause.** A report looked for a paid copy of a refused batch, but the list did not.

**Fix.** Both use that lookup. The list needs only the index, so it works in an outage.

**Cost.** One lookup for each refused payment of a page.

**Test.** `withdrawn_batch_that_another_client_pays_is_reported_as_settled` fails without the fix.
