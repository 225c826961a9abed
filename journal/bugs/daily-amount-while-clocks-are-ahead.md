# A token paid twice its `daily_amount` while all clocks were ahead

**Found by** a model tester, once. It has two orders of events.

**Pay, jump, pay: no fix exists.** If the gateway's clock jumps to another day together with the voters', every observation is that of a real new day. The boot clock would differ, but it also does after a reboot or a paused
virtual machine, and a wrong refusal there stops a bank for a day. docs/gateway-operations.md states that the day is the ledger's.

**Jump, pay, reset, pay: fixed.** The usage stayed under the wrong day, so the real day began with none. When a token's day goes back, the usage of the skipped days is now added to the current one, once.

Moving it instead of adding it would give a second limit when an estimate of ledger time crosses midnight twice. Counting every later day on each payment would block that amount for as long as the jump was.

**Cost.** The wrong day's limit stays used when that day comes, as before.

**Test.** `amounts_from_while_all_clocks_were_ahead_count_on_the_day_of_the_reset`.
