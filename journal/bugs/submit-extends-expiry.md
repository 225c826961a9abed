# A retry through `submit` extended the gateway's expiry

**Found by** a model tester who attacked the first fixes, by reading. A payment that the gateway had accepted two days earlier settled.

**Cause.** `submit` signed with its own `--expires-in-s`.

**Fix.** It takes the earlier of that and the stored expiry. That made a suspended payment expire, whose time counts anew when it is sent again, so those are exempt.

**Cost.** One more lookup for each check.

**Tests.** `submit_keeps_the_expiry_of_the_gateway`, `submit_renews_the_expiry_of_a_suspended_payment`. Each failed on the code before the fix.
