# A withdrawn payment stayed pending behind "a correction"

**Found by** a model tester of the gateway. It showed after many restores of a journal, and there was no correction.

**Cause.** One copy of the journal had signed the payment, and an older copy had then withdrawn it. Put back, the first read the withdrawal, but did not know that the entry had
revoked its signature, and so waited for midnight.

**Fix.** A signature's record holds the ledger size of its history check. The scan of a withdrawal drops that payment's signature if the entry has made it stale.

**Cost.** 8 bytes for each signed payment in flight.

**Test.** `copy_with_a_revoked_signature_reports_the_withdrawal` fails without the fix.
