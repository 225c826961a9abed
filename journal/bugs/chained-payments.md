# Chained payments stopped a gateway

**Found by** model testers of the recorded history and of consensus, on real processes.

**Symptom.** Without lanes, a gateway stopped after a few hundred payments, with no fault. At an excluded bank a short outage did the same. On 10 Mbit/s, blocks
skipped about 20 batches for each that settled. A batch whose predecessor was never sent got no answer at such nodes, had correct leaders replaced, and throttled
other banks. A full outbox also withheld the receipts of retries.

**Cause.** The outbox sent a successor whatever had become of its predecessor, and relied on being told of the skip. Only a voter with lanes is told. Elsewhere
the skipped successors filled the handoff window, and were repeated ahead of the batch for which they waited. With lanes, a skipped batch is cached for 1 s, and
after that each commit sent the whole rest of the chain over all lanes again.

**Fix.** One function, `find_allowed_carriers` in `outbox/chains.rs`, decides at every placement; docs/protocol.md#chains has the rule. A scan from the
orderable entries refuses all that it does not reach, which covers cycles while their debtor keeps paying. Admission looks for a receipt before it looks for
room, and neither the limit on waiting nor a full outbox refuses the batch that a chain needs.

**Failed attempts.** At first only a batch whose predecessor was in the outbox passed the limit on waiting. A gateway's batches arrive slightly out of order, so
one was refused, and the rest of its chain settled at about 7 a second. And an orphan was queued even behind a backlog, where its id stayed after its refusal;
`refused_orphans_leave_nothing_behind_a_backlog_without_a_route` in `outbox/tests.rs` showed that growth.
`a_chain_passes_carriers_that_drop_its_links` later took 1,955 ms against a limit of 1,218: a link was lost at two carriers in turn, and the chain fell back to
one lane. Delaying that fallback did not help. A lost link with successors now goes to the own lane, which gave 964 to 1,071 ms in eight seeds.

**Not chosen.** Keeping every chain in one lane is simpler, but limits a gateway to its own uplink divided by the voters. A lane's owner still splits chains, and
stops for a while once a split has wasted a placement.

**Elsewhere.** In a halt and at a boundary the ledger defers a batch before it looks at the predecessor, so the outbox took every link for orderable. It now looks
the predecessor up itself. The inline path also chose a debtor's oldest batch even if that could not be ordered.

**Cost.** A chain waits for one commit at each change between small and large batches. Large batches of a chain, and all chains of a member without a vote, use
one carrier at a time. A batch that is refused as `overloaded` costs a lookup in the duplicate table. None of these was measured alone.

**Check.** A temporary simulation sent a reordered chain of 400 batches through one of 8 voters on 10 to 100 Mbit/s, with lanes, without them and after its
exclusion, during crashes, pauses, isolation and lost handoffs. In 240 runs every batch got its receipt from one submission. The last came about 3 s after the
load in the median run, and after up to 18 s where every tenth batch was large.

**Tests.** In `chains.rs`, each of which failed without the fix: `a_missing_predecessor_and_a_cycle_are_refused_while_their_debtor_pays`,
`a_reordered_chain_of_both_sizes_is_handed_off_once`, `a_steady_chain_recovers_from_a_lost_handoff`, `a_chained_backlog_crosses_slow_links_about_once` and
`successors_that_fill_the_outbox_block_neither_a_retry_nor_their_predecessor`.
