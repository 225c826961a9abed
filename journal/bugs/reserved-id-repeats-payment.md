# The gateway repeated a payment whose id the ledger had reserved for over 90 days

**Found by** a model tester's reading, and then reproduced.

**Cause.** Each conflict keeps a batch id reserved, so a sender that reuses one id every few days reserves it for good. The index forgets the first entry after 90 days, and holds no conflicts.
The gateway then signed, got a conflict, checked again without a delay, found nothing and signed again, until the date window ended.

**Fix.** A conflict that the check had already seen in the history is final, and is reported as DU01. A newer one still gets one more check, which finds a batch that another client has just ordered.
Indexing conflicts instead would have made a rejected copy look like the owner of the id.

**Test.** `id_that_conflicts_keep_reserved_beyond_the_index_is_refused`.
