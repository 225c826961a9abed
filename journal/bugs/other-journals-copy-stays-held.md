# Another journal ended the copy of a withdrawn payment only when it was due

**Found by** a model tester of [the earlier fix](copy-in-another-journal.md). The copy stayed `pending` until its value date, kept a correction waiting, and was paid if that journal was restored and the sender repeated it.

**Cause.** The scan stored the withdrawal's digests, and a payment that is held for its time has no check before it is due.

**Fix.** The scan marks the journal, and the next pass over the withdrawals compares the earlier pending payments with the endings, 512 transfers in an operation. A digest cannot be inverted to the identifiers by which a journal's own withdrawal finds its copies.
An index of the pending payments by digest would cost every payment a record.

**Cost.** One read of the pending payments for each second in which another journal withdraws.

**Test.** `another_journal_ends_its_held_copy_before_that_is_due`, seen to fail without the fix.

## A copy in front of the original

A second model tester sent the copy and then the original to the other journal, and the copy was paid. A journal that held the withdrawn message ignored the entry's digests, and took the earlier message for the original.
It now does so only if it has requested that withdrawal itself. The test is `another_journal_ends_a_copy_that_it_holds_before_the_withdrawn_original`, seen to fail without the fix.

**Open** (a model tester). X goes to gateway A, and its copy Y and then X to B. If X is withdrawn at both within one scan, Y settles.
`record_published_withdrawal` drops the published digests if this journal has a withdrawal request, also for the other journal's entry. No fix has been tried.
