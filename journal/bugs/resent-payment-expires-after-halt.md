# A payment that was sent again in a halt was rejected as late

**Found by** a model tester of the gateway. It got TM01 fifty minutes before its deadline.

**Cause.** The gateway refused the first copy at its deadline and freed its id, but the nodes kept the batch and later ordered it as expired.

**Fix.** A signed payment waits for its entry until the day of its history check ends, so its report shows that the id is used. `submit` is unchanged: there the
rule would use up the id of a batch that never reached a node. That stays open: `known_issue_a_file_that_submit_refuses_as_late_in_a_halt_uses_up_its_id`.

**Cost.** In a halt, such a payment stays pending past its deadline.

**Test.** `signed_payment_that_expires_in_a_halt_waits_for_its_entry`. It failed on the code before the fix.
