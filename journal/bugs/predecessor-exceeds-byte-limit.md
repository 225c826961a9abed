# An awaited predecessor exceeds the limit on open batches

**Found by** a model reviewer of the documents. Those of 0.3.0 let one batch exceed a limit on bytes.

**Cause.** Since the fix for [chained payments](chained-payments.md), a full outbox admits the batch for which all the others wait. The last of those may already have exceeded the limit. So the excess is at most two batches for each debtor and size.

**Not fixed.** Refusing the predecessor stops the chain until its successors time out. Keeping successors strictly within the limit would refuse every chained batch over 1 MiB at another bank's node, and evicting one ends the rest of its chain.
None of these was tried, since each gives up progress for a bounded amount of memory.

**Test.** `known_issue_an_awaited_predecessor_exceeds_a_byte_limit`.
