# Carriers dropped a correct bank's large handoffs

**Found by** a model that counted the handoffs beyond an allowance in fault-free runs, before it [charged for them](handoff-flood.md).

**Symptom.** A bank with many batches of 8 to 64 KiB had waits of 2 to 3 s on an idle ledger.

**Cause.** A status does not show which large handoffs have arrived, so an origin with any grant keeps up to 64 KiB of them open at a carrier. The carrier took only the allowance, at first 6 KiB and one batch.
It dropped the rest without an answer, and the origin waited for its timeout and then avoided that carrier.

**Fix.** While a sender has any allowance, the carrier takes twice what a correct one can have open. Both use one constant. A single batch could already have 2 MB, so a liar gains nothing.

| 13 simulated voters, batches of 17 kB, 3 s, one run each | Before | The origin subtracts its open bytes from the grant | The carrier takes them (chosen) |
|---|---|---|---|
| 100 Mbit/s, 150 a second, 92% from one bank: p99 in ms | 1,891 | 337 | 311 |
| 100 Mbit/s, 300 a second | 1,457 | 459 | 394 |
| 20 Mbit/s, 60 a second | 2,837 | 1,166 | 647 |
| One bank overloads 100 Mbit/s: receipts | 662 | 970 | 1,243 |
| One bank overloads 20 Mbit/s: receipts | 353 | 197 | 422 |

On real processes, the first row had a p99 of 776, 707 and 759 ms before, and 289, 285 and 284 after, in alternating runs.

**Test.** `carriers_drop_no_large_handoff_of_a_correct_bank` fails without the fix.
