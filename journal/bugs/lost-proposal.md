# A proposal that reached at most f voters stalled its work for ever

**Found** by a model tester of progress, on four real nodes: a read that reached the leader during an outage ended in HTTP 504, 22 s after the heal. Campaign seeds 32832, 34148, 39791 and 56883
of 8dac8b7 have the same cause.

**Cause.** Work in a block of the current view had no timer, because the commit timer covers it. But only the voters that hold the block run that timer, the leader ignored its own, and f complaints end no view.

**Fix.** A view has *stalled* at a node once a block has been uncommitted for two view timeouts and 1.5 s.

- A stalled leader gives up the lead, which ends the view. The limit is well above the followers' timeout and follows the backoff, because a leader that quits first would keep the followers from backing off for a slow block.
- A stalled follower times the block's inline work again, and so sends it to every voter. This is the same fault with another trigger, which I found by reading: a faulty leader could propose a read, a motion or a proof
  to its origin alone, and keep an idle ledger's view for ever.

I did not add resending on a reconnection. An outage also loses votes and certificates, and a full queue loses messages with no reconnection, so a view change is needed in any case.

**Cost.** Such work waits about 2 s. An outage of that length with a block in flight now always changes the view.

**Tests.** Both in `lost_proposals.rs` fail without the fix.
