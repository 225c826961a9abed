# A payment was reported as rejected while its signed copy could settle

**Found by** a model tester of the gateway. The gateway had signed `0042`, and the ledger rejected another journal's `42` for lack of funds. The gateway gave that result as final, and its delayed copy then settled.

**Cause.** Any entry of which the payment is a retry decided it. To the ledger another spelling is another id, and only a settled transfer's UETR stops the copy.

**Fix.** If such an entry has settled nothing and a signed copy can still settle, an expired copy is signed, which takes that spelling. Its entry, or that of the delayed copy, decides.

**A regression.** The first fix signed an ordinary copy. A second model tester showed that this settled once funds had arrived, although no node had the earlier one.

**Cost.** That entry, and the report has TM01 instead of the first reason.

**Test.** `rejection_of_another_spelling_is_final_only_for_an_unsigned_payment` fails without the fix, and with the first one.
