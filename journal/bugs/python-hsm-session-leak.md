# Each discarded Python client left a session in the HSM

**Found by** a model tester of the gateway and clients, as a lead.

**Cause.** Each key opened its own session, and nothing closed it.

**Fix.** The keys of one token share a session. Closing one with its key would log the application's other sessions out of the token.

**Test.** `test_discarded_keys_leave_no_sessions` counted 20 new sessions before the fix.
