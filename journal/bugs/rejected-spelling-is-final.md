# A payment was reported as rejected while its signed copy could settle

**Found by** a model tester of the gateway. The gateway had signed `0042`, and the ledger rejected another journal's `42` for lack of funds. The gateway gave that result as final, and its delayed copy then settled.

**Cause.** Any entry of which the payment is a retry decided it. To the ledger another spelling is another id, and only a settled transfer's UETR stops the copy.

**Fix.** While a signed copy can settle beside another spelling, the journal first [revokes its signature](../payment-identity.md#3-no-signature-is-renewed-beside-another-spelling), and then answers from that spelling's entry.

**Two earlier fixes.** The first signed an ordinary copy, which settled once funds had arrived. That of 0.5.0 signed an expired copy, which covered only a retry, and reported TM01 instead of the first reason.

**Cost.** One entry.

**Test.** `rejection_of_another_spelling_is_final_once_the_signed_copies_are_revoked`. For a while it only counted the entries, as a model reviewer found. It now submits the signed copy.
Version 5 of the rules makes that stale even without a revocation, so the test also submits its history check under another id. With the revocation disabled and the count removed, that last assertion fails.
