# Another UETR of version 8 counted as a retry

**Found by** a model tester of payments, by reading. The second message got the first one's ACSC.

**Cause.** Such a UETR looks derived, and derived ones are no part of the content.

**Fix.** A UETR that the message states must equal the known one.

**Cost.** None.

**Test.** `other_uetr_of_version_8_is_other_content`. It failed on the code before the fix.
