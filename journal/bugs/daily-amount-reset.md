# A token's `daily_amount` started again within a day

**Found by** two model testers. A wrong date at a start let a token pay three times its limit, and a stall of 0.3 s at midnight twice.

**Cause.** One record held one day, and any other day replaced it. Before the first read, the local clock chose the day.

**Fix.** Each day has its record, and such a token gets 503 until ledger time is known. Never moving the day back would freeze the limit after a jump ahead.

**Cost.** The 503 after a start in an outage.

**Test.** `daily_amount_outlasts_a_wrong_clock_and_a_reset_of_ledger_time`. It failed on the code before the fix.
