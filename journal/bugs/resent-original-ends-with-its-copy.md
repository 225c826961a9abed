# A message that was sent again ended with its later copy

**Found by** the promise check, seed 503, in the unreleased 0.6.0. A held message had a later copy, which was withdrawn. The message was then refused as late, and sent again. It got DS02 instead of its refusal, and would not have been paid after a reset of time.

**Cause.** The check mixed two acceptances. The ledger size of the first hold proved that the message preceded the withdrawal, and the sequence number of the second that it followed the withdrawn copy.

**Fix.** A hold is stored with its sequence number, and an ending must cover one acceptance as a whole. Keeping only the first sequence number would pay a message that was sent again behind a new original.

**Test.** `refused_message_that_is_sent_again_is_no_copy_of_a_later_one`, which was seen to fail without the fix.
