# A copy in another journal was paid after its original was withdrawn

**Found by** a model tester, also on 0.5.0. Two sites held one payment under two ids. After a confirmed withdrawal at the first, the second paid. A cancellation already ended both.

**Cause.** A journal found the withdrawn transfers in its own record of the payment. The entry had only a hash of the whole message, so a journal without that record learned nothing about them.

**Fix.** An ending covers the copies that any journal has accepted before it. The entry that confirms a withdrawal identifies each transfer: by its derived UETR, which it already had, or by digests of its stated UETR and terms, and of the UETR that it would derive.
A journal that lacks the payment stores an ending for each, and [the existing rule](../payment-identity.md#2-an-ending-covers-the-copies-that-were-accepted-before-it) decides what it covers.

An entry identifies no transfer that must not end others:

| Left out | Otherwise |
|---|---|
| One that repeats an earlier message of the withdrawing journal | Withdrawing a copy would end its original in a restored journal. |
| Those of a copy that an ending has ended, and of a repeated entry | It would end a correction that followed the first entry. |

The reader likewise ignores a second entry for one message, and one whose batch was ordered first.

| Option | Why not |
|---|---|
| Compare the hash of the whole message | It misses a copy with a further transfer, and takes another transaction id for the same payment. |
| Publish the journal's key of each transfer | It shows the terms of a payment that was never made, and 10,000 exceed the entry's 256 KiB. |
| A further entry with the digests | It doubles the entries of every withdrawal. |

**Cost.** Up to 24 bytes for each transfer in the entry, and a record for 90 days in each journal that lacks the payment. Two journals have no common order, so the other's message is DS02 even if it was sent first.

**What remains.** A message that only resembles the withdrawn one, which one journal would have refused as DU03, is paid. So is a copy of what 0.5.0 has withdrawn.

**Tests.** `withdrawal_ends_the_earlier_copies_in_another_journal`, which replaces the expected-to-fail test; `withdrawal_of_a_copy_leaves_its_original_payable_in_another_journal`, which fails if no transfer is left out; and `withdrawal_of_the_largest_batch_fits_its_entry`.
