# A retry through `submit` reordered the gateway's payments

**Found by** a model tester of the history. Of three accepted payments the second was retried, and it and the third passed the first.

**Cause.** `submit` signs without a predecessor, and the third named only the second.

**Fix.** `submit` exits 5 while the gateway would sign an earlier payment of that priority. Always deferring to the gateway would leave no way to pay while it
is down.

**Cost.** Such a retry must be repeated. A client library cannot know the order, so that stays open:
`known_issue_a_retry_through_a_library_passes_an_earlier_payment`.

**Test.** `submit_keeps_the_order_of_the_gateway`. It failed on the code before the fix.
