# A restart while ledger time was ahead lengthened an expiry

**Found by** reading. With ledger time a day ahead and `expires_in_s = 600`, a payment settled an hour after its acceptance.

**Cause.** While the two clocks disagree, the journal gets an expiry that counts from ledger time, as an upper bound. The first correct read replaced it from the monotonic clock, which a restart loses.

| Option | Result |
|---|---|
| Count from the local time of acceptance | A local clock that was behind, and is corrected before the restart, would expire every such payment. `local_clock_decides_no_result_and_no_deletion` forbids that. |
| The kernel's boot clock | It does not outlast a reboot. |
| Store the local time too, and use it unless that clock may have been corrected (chosen) | It was not corrected if ledger time is still ahead. After a reset, which ends an epoch, no other clock is left. |

An unrelated change of epoch counts like a reset, since a read does not say why an epoch ended. That can only expire an unsigned payment early.

**A second fix.** If the gateway is stopped while the lead ends, and there is no reset, both explanations fit both wall clocks. The boot clock, rejected above as the only source, decides that case, so its time and the boot's id are now stored too.

**What stays.** If the machine also reboots, no witness is left. The expiry then counts from the ledger time of the acceptance, which the ledger never took back.

**Tests.** `restart_while_ledger_time_is_ahead_lengthens_no_expiry` and `expiry_counts_while_the_gateway_is_stopped_and_the_lead_of_ledger_time_ends`.
