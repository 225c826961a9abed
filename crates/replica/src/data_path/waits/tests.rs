use meridel_types::{Hash, SignedBatch};

use super::*;
use crate::data_path::{
    component_tests::support::*,
    outbox::{EntryId, Route},
};

const LIMITS: WaitLimits = WaitLimits { proposal_us: 600_000, timeout_us: 1_000_000 };

/// Bank 0 without lanes, as a follower of bank 1.
struct Fixture {
    monitor: WaitMonitor,
    committed: Committed,
    outbox: Outbox,
    inline_work: InlineWork,
    is_following: bool,
    is_halted: bool,
    is_block_under_way: bool,
    are_commits_timely: bool,
}

impl Fixture {
    /// Hands `batches` off to the leader at time 1.
    fn new(batches: &[SignedBatch]) -> Self {
        let mut outbox = Outbox::new(get_bank(0));
        outbox.set_conditions(false, build_timing(0).timeout_us);
        for batch in batches {
            outbox.insert_batch(EntryId::from_batch(batch), batch.clone(), batch.predecessor.is_some(), 0);
        }
        let route = Route { carrier: get_bank(1), cost_bytes: 0, grant_bytes: u64::MAX };
        outbox.place_batches(SizeClass::Small, vec![route], 1);
        Self {
            monitor: WaitMonitor::default(),
            committed: Committed::new(&[build_batch(0, "committed", 1)]),
            outbox,
            inline_work: InlineWork::default(),
            is_following: true,
            is_halted: false,
            is_block_under_way: true,
            are_commits_timely: false,
        }
    }

    fn record_block(&mut self, batches: &[&SignedBatch], target_bytes: usize, received_us: u64) {
        let byte_count = batches.iter().map(|batch| batch.get_encoded_length()).sum();
        let items = Vec::from_iter(batches.iter().map(|&batch| Item::Batch(batch.clone())));
        let block =
            ProposedBlock { leader: get_bank(1), items: &items, byte_count, target_bytes, received_us };
        self.monitor.record_block(&block, &self.outbox, received_us);
    }

    fn review_work(&mut self, now_us: u64) -> (Waits, String) {
        let input = WaitContext {
            context: &Context { is_halted: self.is_halted, ..build_context(1, false, now_us) },
            limits: LIMITS,
            pacing: &Pacing::new(QUORUMS, false),
            transfer: TransferProgress::default(),
            block_interval_us: 0,
            is_following: self.is_following,
            is_block_under_way: self.is_block_under_way,
            are_commits_timely: self.are_commits_timely,
            lacks_cuts: false,
            is_own_lane_named: false,
        };
        let work = WaitingWork {
            outbox: &mut self.outbox,
            lanes: &mut Lanes::new(0, QUORUMS, None, Hash::ZERO),
            staging: &mut Staging::default(),
            inline_work: &mut self.inline_work,
        };
        let (waits, actions) = self
            .monitor
            .review_work(work, &self.committed.build_checker(), &TestPeers::default(), &input)
            .unwrap();
        (waits, describe_actions(&actions))
    }
}

#[test]
fn a_batch_is_timed_only_while_it_could_be_ordered() {
    // The state at a first review after 300 ms, and the expected wait 100 ms later, beyond the base timeout.
    for (is_following, is_halted, expected_us) in [(true, false, 200_000), (false, false, 0), (true, true, 0)]
    {
        let mut fixture = Fixture { is_following, is_halted, ..Fixture::new(&[build_batch(0, "a", 1)]) };
        fixture.review_work(300_001);
        (fixture.is_following, fixture.is_halted) = (true, false);
        assert_eq!(fixture.review_work(400_001).0.own_us, expected_us, "{is_following} {is_halted}");
    }
}

#[test]
fn an_old_entry_is_answered_shared_or_repeated() {
    // The batch, the time of the review, the expected actions, and whether the outbox keeps the batch.
    for (batch, now_us, expected, is_kept) in [
        (build_batch(0, "a", 1), 700_000, "", true),
        (build_batch(0, "committed", 1), 700_000, "Duplicate", false),
        (build_batch(0, "a", 1), 1_000_001, "overdue_broadcasts, Forward to 123", true),
        (build_batch(0, "a", 1), 2_000_001, "late_placements, overdue_broadcasts, Forward to 123", true),
        (build_successor("a", "unknown"), 1_999_999, "", true),
        (build_successor("a", "unknown"), 2_000_000, "PredecessorMissing", false),
    ] {
        let mut fixture = Fixture::new(&[batch]);
        assert_eq!(fixture.review_work(now_us).1, expected, "{now_us}");
        assert_eq!(fixture.outbox.get_batch_count(), usize::from(is_kept), "{now_us}");
    }
}

#[test]
fn a_watched_batch_that_has_committed_is_dropped() {
    for (batch_id, expected, item_count) in [("a", "", 1), ("committed", "CheckGovernance", 0)] {
        let mut fixture = Fixture::new(&[]);
        let work = Work::Item(Item::Batch(build_batch(0, batch_id, 1)));
        fixture.inline_work.insert_work(work, get_bank(2), Duty::Watched, 0);
        assert_eq!(fixture.review_work(500_000).1, expected);
        assert_eq!(fixture.inline_work.get_count(), item_count);
    }
}

#[test]
fn an_omission_counts_while_the_leader_is_idle_or_pads_its_blocks() {
    let own = build_batch(0, "a", 1);
    let [padding, backlog] = [1, 2].map(|debtor| build_batch(debtor, "large", 4 * LARGE_TRANSFER_COUNT));
    // The batches of a block after 60 ms, whether another is under way after 120 ms, and the percent of the limit.
    for (batches, is_block_under_way, percent) in [
        (None, false, 60),
        (None, true, 0),
        (Some(vec![&backlog]), false, 30),
        (Some(vec![&backlog]), true, 0),
        (Some(vec![&padding]), true, 100),
        (Some(vec![&padding, &own]), false, 0),
    ] {
        let mut fixture = Fixture { is_block_under_way, ..Fixture::new(std::slice::from_ref(&own)) };
        if let Some(batches) = batches {
            fixture.record_block(&batches, 1 << 20, 60_001);
        }
        assert_eq!(
            fixture.review_work(120_001).0.longest_us,
            LIMITS.proposal_us * percent / 100,
            "{percent}"
        );
    }
}

#[test]
fn an_omission_from_small_blocks_counts_as_an_own_wait_while_commits_are_timely() {
    let [small, full] =
        [1, LARGE_TRANSFER_COUNT].map(|transfer_count| build_batch(2, "other", transfer_count));
    // The batch of a block after 60 ms, `target_block_bytes`, whether commits are timely, and the percent of the limit.
    for (batch, target_bytes, are_commits_timely, percent) in [
        (&small, 1 << 20, true, 100),
        (&small, 1 << 20, false, 0),
        (&small, 1, true, 50),
        (&full, 1 << 20, true, 50),
    ] {
        let mut fixture = Fixture { are_commits_timely, ..Fixture::new(&[build_batch(0, "a", 1)]) };
        fixture.record_block(&[], target_bytes, 1);
        fixture.record_block(&[batch], target_bytes, 60_001);
        // The round trip to the leader, 30 ms, is excused.
        assert_eq!(
            fixture.review_work(150_001).0.own_us,
            LIMITS.proposal_us * percent / 100,
            "{target_bytes}"
        );
    }
}
