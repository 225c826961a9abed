# `DELETE` confirmed the withdrawal of an id whose correction was paid

**Found by** a model tester of the gateway. The correction came through `submit`, or was lost in a restore. One that was delayed settled after the answer.

**Cause.** The journal's record of that id was the withdrawn first message, and only its own retries were looked for. A repeated withdrawal published nothing.

**Fix.** `DELETE` gives 409 if any batch has the id, and the report of a refused message then becomes DU01, as the message itself would. Until an entry has revoked the signatures
from before the gateway's start, a repeated withdrawal is published again.

**Cost.** On the day of a start, one repeated `DELETE` may cost an entry. Each gets 503 in an outage; the first fix missed that, as a second model tester showed.

**Test.** `repeated_withdrawal_covers_a_correction_that_the_journal_lacks` fails without the fix.
