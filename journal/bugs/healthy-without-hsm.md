# An idle gateway with a wrong PIN was healthy

**Found by** a model tester of the gateway.

**Cause.** A round failed for an unavailable key only if a payment needed it. The same held for an absent token.

**Fix.** `/healthz` and the metric `failing` ask the key, whose probe signs once a second. In the first 5 s, `/healthz` waits for the HSM to connect.

**Cost.** None.

**Test.** `idle_gateway_is_healthy_only_while_its_hsm_can_sign`. It fails without that check.
