# A key replacement ends a queued message without an id for good (open)

**Found by** a test on real processes that crossed the queue with a gateway's failover.

**Cause.** A replacement of the payment key ends the bank's waiting transfers as `cancelled`, like the bank's own cancellation. A cancelled message without an id stays DS02, so that a late retry cannot pay it.
The runbook says to send it again under a new id, but the parameter `batch_id` does not pay it either. After a freeze, which has another outcome, a repetition settles. No money moves wrongly.

**Workaround.** Give the message a `MsgId`.

**Possible fix.** Tell the two causes apart. A retry must still not pay what the bank itself has cancelled.

**Test.** `known_issue_a_key_replacement_ends_a_queued_message_without_an_id_for_good`.
