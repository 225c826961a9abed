# A fenced gateway gave a final refusal

**Found by** a model tester, by reading. A fenced site answered 422 to a file that its parser refuses, although the active site may hold it under other options. In an outage, that request also had no time limit.

**Cause.** This path read the history through the driver, which knows no fence.

**Fix.** The gateway first makes the read of every other final refusal, which fails with 503 after 5 s or behind the fence.

**Cost.** One more read for such a file.

**Test.** `fenced_gateway_gives_no_final_refusal_of_a_readable_payment`. It fails with the gateway of 0.5.0.
