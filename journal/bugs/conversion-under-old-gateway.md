# `submit` converted the journal under an older gateway

**Found by** a model tester of the operator's tools. The gateway of 0.2.0 went on storing payments without claims, and a copy of one was paid after the upgrade.

**Cause.** Only the gateway took the journal's lock before opening it.

**Fix.** Every conversion needs that lock. The conversion to version 4 also adds missing claims, and then reads the history again; no test has such a journal.

**Cost.** A new `submit` fails until the old gateway is stopped.

**Test.** `journal_is_not_converted_under_a_running_gateway`. It failed on the code before the fix.
