use meridel_types::{Batch, Item, Payload};

use super::*;
use crate::data_path::{component_tests::support::*, leader_budgets::PreparedBlock, outbox::Route};

/// Bank 0 without lanes.
struct Fixture {
    staging: Staging,
    outbox: Outbox,
    bulk: Bulk,
    committed: Committed,
    peers: TestPeers,
    leader: usize,
}

fn build_large_batch(debtor: usize) -> SignedBatch {
    build_batch(debtor, "large", LARGE_TRANSFER_COUNT)
}

fn build_inventory(held: &[&SignedBatch], offered: &[&SignedBatch]) -> StagingMessage {
    StagingMessage::Inventory(Inventory {
        held: held
            .iter()
            .map(|batch| (compute_batch_hash(batch), batch.get_encoded_length() as u32))
            .collect(),
        offered: offered.iter().map(|batch| compute_batch_hash(batch)).collect(),
    })
}

impl Fixture {
    fn new(leader: usize) -> Self {
        let (staging, bulk, peers) = Default::default();
        Self {
            staging,
            outbox: Outbox::new(get_bank(0)),
            bulk,
            committed: Committed::new(&[]),
            peers,
            leader,
        }
    }

    fn offer_batch(&mut self, batch: &SignedBatch) {
        self.outbox.insert_batch(EntryId::from_batch(batch), batch.clone(), false, 0);
        let route = Route { carrier: get_bank(self.leader), cost_bytes: 0, grant_bytes: 1 };
        self.outbox.place_batches(SizeClass::Large, vec![route], 0);
        self.staging.offer_batch(batch.clone());
    }

    fn handle_message(&mut self, sender: usize, message: StagingMessage, now_us: u64) -> String {
        let (checker, context) = (self.committed.build_checker(), build_context(self.leader, false, now_us));
        let actions = self.staging.handle_message(
            get_bank(sender),
            &message,
            &mut self.bulk,
            &checker,
            &self.peers,
            &context,
        );
        describe_actions(&actions.unwrap())
    }

    fn review_batches(&mut self, now_us: u64) -> String {
        let (checker, context) = (self.committed.build_checker(), build_context(self.leader, false, now_us));
        describe_actions(&self.staging.review_batches(&self.outbox, &checker, &self.peers, &context).unwrap())
    }
}

#[test]
fn a_batch_is_offered_by_its_size_and_after_a_failed_view() {
    let sizes = [1, LARGE_TRANSFER_COUNT, 8 * LARGE_TRANSFER_COUNT];
    let batches = sizes.map(|transfer_count| build_batch(0, "a", transfer_count));
    // Whether there are lanes, whether a view failed at time 0, the time, and whether each batch is offered.
    for (has_lanes, follows_failure, now_us, expected) in [
        (true, true, 0, [false, false, false]),
        (false, false, 0, [false, false, true]),
        (false, true, 799_999, [false, true, true]),
        (false, true, 800_000, [false, false, true]),
    ] {
        let mut staging = Staging::default();
        staging.enter_view(follows_failure, &Hash::ZERO, &build_timing(0));
        let context = Context { active_node_count: 151, ..build_context(1, has_lanes, now_us) };
        assert_eq!(
            batches.each_ref().map(|batch| staging.needs_offer(batch, &context)),
            expected,
            "{now_us}"
        );
    }
}

#[test]
fn the_leader_lists_only_a_valid_batch_that_it_has_requested() {
    let forged = Batch::clone(&build_large_batch(2)).sign(&CONSORTIUM.secrets[1].payment_key);
    // The batch that bank 2 offers, the sender of the response, its effects, and those of the next review.
    for (batch, sender, expected_receipt, expected_review) in [
        (build_large_batch(2), 2, "RefundMessage, RetryDeferred", "Inventory to 123"),
        (build_large_batch(2), 3, "", ""),
        (forged, 2, "RefundInterruption, RetryDeferred", ""),
    ] {
        let mut fixture = Fixture::new(0);
        fixture.handle_message(2, build_inventory(&[], &[&batch]), 0);
        assert_eq!(fixture.review_batches(0), "Request to 2, Credit to 2, staged_batch_requests");
        assert_eq!(fixture.handle_message(sender, StagingMessage::Response(batch), 1), expected_receipt);
        assert_eq!(fixture.review_batches(2), expected_review);
    }
}

#[test]
fn the_leader_waits_for_a_quorum_of_holders_and_as_long_again_for_the_rest() {
    let batch = build_large_batch(0);
    // The voters that claim the batch after 1 ms, the disconnected ones, and whether it is due after 1 and 2 ms.
    let cases: [(&[usize], &[usize], _); 4] = [
        (&[1], &[], [false, false]),
        (&[1, 2], &[], [false, true]),
        (&[1, 2], &[3], [true, true]),
        (&[1, 2, 3], &[], [true, true]),
    ];
    for (holders, disconnected, expected) in cases {
        let mut fixture = Fixture::new(0);
        fixture.peers.disconnected = disconnected.iter().copied().map(get_bank).collect();
        fixture.offer_batch(&batch);
        fixture.review_batches(0);
        holders
            .iter()
            .for_each(|holder| _ = fixture.handle_message(*holder, build_inventory(&[&batch], &[]), 1_000));
        fixture.review_batches(1_000);
        assert_eq!(
            [1_000, 2_000].map(|now_us| fixture.staging.has_due_batch(now_us)),
            expected,
            "{holders:?}"
        );
    }
}

#[test]
fn a_follower_requests_a_listed_batch_once_the_inventory_is_that_of_its_view() {
    let (mut fixture, batch) = (Fixture::new(1), build_large_batch(2));
    // The order of the tree depends on the hash. With the other followers gone, this node is the leader's child.
    fixture.peers.disconnected = vec![get_bank(2), get_bank(3)];
    fixture.handle_message(1, build_inventory(&[&batch], &[]), 0);
    assert_eq!(fixture.review_batches(59_999), "");
    assert_eq!(fixture.review_batches(60_000), "Request to 1, Credit to 1, staged_batch_requests");
    fixture.handle_message(1, StagingMessage::Response(batch), 61_000);
    assert_eq!(fixture.review_batches(61_000), "Inventory to 123");
}

#[test]
fn only_a_voter_is_served_and_only_a_held_batch() {
    let (held, unknown) = (build_large_batch(0), build_large_batch(1));
    for (requester, batch, expected) in
        [(1, &held, ""), (1, &unknown, "Refusal to 1"), (4, &held, "Refusal to 4")]
    {
        let mut fixture = Fixture::new(1);
        fixture.offer_batch(&held);
        assert_eq!(
            fixture.handle_message(requester, StagingMessage::Request(compute_batch_hash(batch)), 0),
            expected
        );
        assert_eq!(fixture.bulk.has_queued(get_bank(requester)), expected.is_empty());
    }
}

#[test]
fn the_timer_of_a_large_batch_restarts_when_its_holders_double() {
    let batch = build_large_batch(0);
    let allowance_us = 2_000_000 + downloads::LEVEL_US_PER_BYTE * batch.get_encoded_length() as u64;
    // The bank that claims the batch after 1 s, and the expected wait 3 s after the allowance. Bank 4 is no voter.
    for (holder, expected_us) in [(None, 3_000_000), (Some(4), 3_000_000), (Some(2), 2_000_000)] {
        let mut fixture = Fixture::new(1);
        fixture.offer_batch(&batch);
        let measure_wait_us = |fixture: &mut Fixture, now_us| {
            let context = build_context(1, false, now_us);
            fixture.staging.measure_wait_us(
                &fixture.outbox,
                TransferProgress::default(),
                &fixture.peers,
                &context,
            )
        };
        measure_wait_us(&mut fixture, 0);
        holder.inspect(|holder| {
            _ = fixture.handle_message(*holder, build_inventory(&[&batch], &[]), 1_000_000)
        });
        assert_eq!(measure_wait_us(&mut fixture, 1_000_000), 0);
        assert_eq!(measure_wait_us(&mut fixture, allowance_us + 3_000_000), expected_us, "{holder:?}");
    }
}

#[test]
fn only_two_consecutive_late_blocks_lower_the_inline_limit() {
    // The timeout is 200 ms. Each block is one batch of 40 kB, with the times of its proposal and its certificate in ms.
    let cases: [(&[(u64, u64)], _); 4] = [
        (&[(0, 400)], None),
        (&[(0, 400), (400, 800)], Some(StagingMessage::InlineLimit(20_000))),
        (&[(0, 400), (30, 430)], None),
        (&[(0, 400), (400, 600), (600, 1_000)], None),
    ];
    for (blocks, expected) in cases {
        let mut staging = Staging::default();
        let messages = blocks.iter().filter_map(|&(proposed_ms, prepared_ms)| {
            let wait_us = 1000 * (prepared_ms - proposed_ms);
            let block = PreparedBlock { height: 1, byte_count: 40_000, wait_us, is_own: true };
            staging.review_inline_limit(40_000, block, &build_timing(1000 * prepared_ms))
        });
        assert_eq!(Vec::from_iter(messages), Vec::from_iter(expected), "{blocks:?}");
    }
}

#[test]
fn an_inline_limit_holds_only_for_its_leaders_view_and_for_10_s() {
    let batch = build_large_batch(0);
    // The sender of the limit, whether a view has begun since, the time, and whether the batch is offered.
    for (sender, is_view_new, now_us, expected) in [
        (1, false, 9_999_999, true),
        (1, false, 10_000_000, false),
        (2, false, 0, false),
        (1, true, 0, false),
    ] {
        let mut fixture = Fixture::new(1);
        fixture.handle_message(sender, StagingMessage::InlineLimit(8_192), 0);
        if is_view_new {
            fixture.staging.enter_view(false, &Hash::ZERO, &build_timing(0));
        }
        let is_offered = fixture.staging.needs_offer(&batch, &build_context(1, false, now_us));
        assert_eq!(is_offered, expected, "{sender} {is_view_new} {now_us}");
    }
}

#[test]
fn a_voter_adopts_only_a_valid_batch_that_a_member_without_a_vote_has_delegated() {
    let forged = Batch::clone(&build_large_batch(2)).sign(&CONSORTIUM.secrets[1].payment_key);
    // The sender of the delegation and of the batch, and the expected effects. Bank 4 is no voter.
    for (sender, batch, expected) in [
        (4, build_large_batch(2), "delegated_batches, RefundMessage"),
        (4, forged, "RefundInterruption"),
        (2, build_large_batch(2), ""),
    ] {
        let mut fixture = Fixture::new(1);
        fixture.handle_message(sender, StagingMessage::Delegation(compute_batch_hash(&batch)), 0);
        fixture.review_batches(0);
        fixture.handle_message(sender, StagingMessage::Response(batch), 1);
        let actions =
            fixture.staging.adopt_batches(&mut fixture.outbox, &fixture.committed.build_checker(), 1);
        assert_eq!(describe_actions(&actions.unwrap()), expected);
        assert_eq!(fixture.outbox.get_batch_count(), usize::from(expected.starts_with("delegated")));
    }
}

#[test]
fn a_follower_too_counts_no_staged_batch_among_the_bytes_of_a_block() {
    let (mut fixture, staged, inline) = (Fixture::new(1), build_large_batch(2), build_large_batch(3));
    fixture.staging.cache.insert_batch(compute_batch_hash(&staged), staged.clone(), State::Unchecked, 0);
    let expected = (staged.get_encoded_length(), inline.get_encoded_length());
    let items = [staged, inline, build_batch(1, "small", 1)].map(Item::Batch).into();
    assert_eq!(fixture.staging.measure_batches(&Payload { items, ..Payload::default() }), expected);
}

#[test]
fn a_second_upload_is_deferred_only_while_the_earlier_leaders_would_finish_first() {
    let batch = build_batch(0, "large", 32 * LARGE_TRANSFER_COUNT);
    let request = StagingMessage::Request(compute_batch_hash(&batch));
    // The first requester, the fragments that it and the next leader take in 3 s, and whether the latter is deferred.
    for (requester, credits, expected) in
        [(1, [2, 2], true), (1, [1, 4], false), (1, [0, 1], false), (3, [2, 2], false)]
    {
        let mut fixture = Fixture::new(1);
        fixture.offer_batch(&batch);
        fixture.handle_message(requester, request.clone(), 0);
        fixture.handle_message(requester, StagingMessage::Credit(4), 0);
        fixture.leader = 2;
        fixture.handle_message(2, request.clone(), 0);
        for (sender, count) in std::iter::zip([requester, 2], credits) {
            fixture.handle_message(sender, StagingMessage::Credit(count), 1);
        }
        let refusal = fixture.staging.compare_uploads(&mut fixture.bulk, 3_000_000);
        assert_eq!(refusal.is_some(), expected, "{requester} {credits:?}");
        if expected {
            assert_eq!(fixture.handle_message(2, request.clone(), 4_000_000), "Refusal to 2");
            // The earlier leader has stalled since.
            assert_eq!(fixture.handle_message(2, request.clone(), 60_000_000), "");
        }
    }
}

#[test]
fn batches_are_staged_for_10_s_if_a_view_fails_soon_after_their_staging_has_ended() {
    let batch = build_large_batch(0);
    // A view fails at 0, so that batches are staged until 0.8 s. The next failure, and whether they are 9 s later.
    for (failure_us, expected) in [(799_999, false), (800_000, true), (10_799_999, true), (10_800_000, false)]
    {
        let mut staging = Staging::default();
        for now_us in [0, failure_us] {
            staging.enter_view(true, &Hash::ZERO, &build_timing(now_us));
        }
        let context = Context { active_node_count: 151, ..build_context(1, false, failure_us + 9_000_000) };
        assert_eq!(staging.needs_offer(&batch, &context), expected, "{failure_us}");
    }
}
