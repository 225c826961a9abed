# A correct leader aborted when its first block's quorum was late

**Found by** a model that tested the real programs: 49 of 65 voters, with one paused for 140 ms after each handover. The leader aborted after 2 to 6 pauses, with `attempt to subtract with overflow`. No release had the bug.

**Cause.** A delivery's timer restarts while the view's first block goes directly to every voter. That state used to only end. Since 22f8bfe5 it can also begin, when relays have failed twice with a large first block.
A later block then kept the time of its relays' answer, which preceded its new start.

**Fix.** The restart clears that time too.

**Test.** `a_delivery_is_timed_again_after_it_has_waited_behind_the_first_block` has the same panic without the fix.
