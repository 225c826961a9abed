# In an outage, the batches of 400 members aborted a node

**Found by** a model tester, as a lead. With two of four voters down, members without a node each sent one batch of 1.5 MB. The node grew by 4 MB for each, and aborted under 2 GiB before the 400th.

**Cause.** The outbox limited each debtor, but not their sum. The API's own limit ends with a request, and the outbox keeps its batch.

**Fix.** Above 128 MiB of open batches, another bank may have only one small batch open. The own bank's limits are unchanged. The sum is now kept instead of computed. With 990 such batches, the node then stayed at 453 MiB.

**Cost.** In such an outage, further large batches get `overloaded`.

**Test.** `batches_of_many_members_have_a_total_that_leaves_each_a_small_one`.
