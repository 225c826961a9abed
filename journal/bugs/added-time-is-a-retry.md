# A message with an added `FrTm` counted as a retry

**Found by** a model tester of the gateway. It got 202, and was ACSC six hours before that time.

**Cause.** The lenient rule for entries of 0.1.0 and the libraries, whose times are unknown, applied to every message without a limit.

**Fix.** Beside a message that is known to have no limit, a time of day is DU01. Stating the default value date is still a retry, and converted records of 0.1.0
count as unknown.

**Cost.** In an outage the answer is 503, since 409 could be false. Another host, or this journal before a restore, may have paid the message with the time. The entry then has
that time, so this message is ACSC, and the pending one is DU01. That the time is still to come is no proof either, without a fresh read of ledger time.

**Test.** `added_time_of_day_is_no_retry`. It failed on the code before the fix.
