# One held payment with two million times took 500 MB

**Found by** a model tester. The message had one transfer, and `FrTm` 1.9 million times.

**Cause.** A payment keeps each different time that it states, and the limits of the backlog count only transfers.

**Fix.** A message is refused if it states over 16 different times for each transaction, which no valid one does.

**Cost.** None.

**Test.** `refuses_more_different_times_than_any_valid_message_has`. It was not run without the fix.
