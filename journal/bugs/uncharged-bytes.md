# Bytes that never became a message were not charged

**Found** by a model tester: a member sent 16 MiB of fragments, reconnected and repeated that. The node read over 350 MiB in 15 s and throttled nobody. [member-budgets.md](../member-budgets.md) had listed
this, heartbeats and unfinished frames as open.

**Cause.** Only whole messages were charged. Each member could also keep an incomplete message of 16 MiB in a node's memory, with no total.

**Fix.**

- The replica charges the fragments that a closed connection leaves behind.
- Incomplete messages are limited to 128 MiB in all. The largest is dropped and charged, first among the members without a vote.
- Each connection compares the TLS bytes that it has read with the messages that it has delivered, and reports the difference from 40 KiB on. One rule thus covers heartbeats, TLS padding, and unfinished or invalid frames.

An outage interrupts correct peers too, so these bytes first draw on the [allowance for interrupted transfers](throttle-after-reconnection.md).

**Left over.** Under 40 KiB for each connection goes uncharged, and a peer gets four new connections a second.

**Tests.** `unfinished_messages_get_their_sender_throttled_but_one_interruption_does_not` and `the_unfinished_messages_of_all_members_are_limited_to_128_mib` fail without the fix.
`heartbeats_and_unfinished_frames_are_reported_and_messages_are_not` tests the transport's new event, and times out at the heartbeats if a connection reports nothing. No test sends TLS padding.
