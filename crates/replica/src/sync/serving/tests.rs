//! Serving at voter 0 of four. Banks from 4 on have no vote.

use meridel_types::{BankId, Hash};

use super::{PeerRequest, ResponseCost, Serving, responses::Responder};
use crate::{
    EntryRequest, Progress, Settings, SnapshotRequest, SyncRequest, persistence::tests::TestNode,
    queries::reads::Reads, testing::get_bank,
};

const SMALL_COST: ResponseCost = ResponseCost { byte_count: 0, read_us: 0, has_timed_out: false };

fn enqueue_ranges(serving: &mut Serving, index: usize, starts: impl IntoIterator<Item = u64>) {
    for start in starts {
        serving.enqueue_entry_request(get_bank(index), EntryRequest { start, ..EntryRequest::default() });
    }
}

/// Serves the next request for entries while the link to `queued_bank` is busy. Returns its sender and its start.
fn serve_range(
    serving: &mut Serving,
    cost: ResponseCost,
    queued_bank: Option<BankId>,
    now_us: u64,
) -> Option<(BankId, u64)> {
    let node = TestNode::new(&[]);
    let turn = serving.take_turn(node.get_membership(), |bank| Some(bank) == queued_bank, now_us)?;
    let PeerRequest::Entries(queue) = &turn.request else { panic!("{turn:?}") };
    let served = (turn.bank, queue[0].start);
    serving.finish_turn(turn, cost, 3, now_us);
    Some(served)
}

#[test]
fn members_without_a_vote_together_get_the_share_of_one_voter() {
    let mut serving = Serving::default();
    [4, 5, 6, 1].into_iter().for_each(|index| enqueue_ranges(&mut serving, index, 0..3));
    let banks = [(); 6].map(|()| serve_range(&mut serving, SMALL_COST, None, 0).unwrap().0);
    assert_eq!(banks, [4, 1, 5, 1, 6, 1].map(get_bank));
}

#[test]
fn a_request_waits_for_the_link_and_stays_first_after_a_timeout_of_the_archive() {
    let (mut serving, timeout_cost) =
        (Serving::default(), ResponseCost { has_timed_out: true, ..SMALL_COST });
    enqueue_ranges(&mut serving, 1, [7, 8, 8]);
    for (cost, queued_bank, expected_start) in [
        (SMALL_COST, Some(get_bank(1)), None),
        (timeout_cost, None, Some(7)),
        (SMALL_COST, None, Some(7)),
        (SMALL_COST, None, Some(8)),
        (SMALL_COST, None, None),
    ] {
        assert_eq!(serve_range(&mut serving, cost, queued_bank, 0).map(|(_, start)| start), expected_start);
    }
}

#[test]
fn the_pause_after_a_response_follows_its_bytes_or_its_read_time() {
    for (byte_count, read_us, expected_us) in
        [(0, 0, 200), (200_000, 0, 1_200), (0, 1_000, 5_000), (0, u64::MAX, 1_000_000)]
    {
        let mut serving = Serving::default();
        enqueue_ranges(&mut serving, 1, 0..2);
        serve_range(&mut serving, ResponseCost { byte_count, read_us, has_timed_out: false }, None, 0);
        assert_eq!(serving.find_deadline_us(), Some(expected_us));
    }
}

#[test]
fn another_member_without_a_vote_waits_until_the_last_response_has_left() {
    let mut serving = Serving::default();
    [4, 5].into_iter().for_each(|index| enqueue_ranges(&mut serving, index, [0]));
    let cost = ResponseCost { byte_count: 2_000, ..SMALL_COST };
    let banks =
        [0, 999, 1_000].map(|now_us| serve_range(&mut serving, cost, None, now_us).map(|(bank, _)| bank));
    assert_eq!(banks, [Some(get_bank(4)), None, Some(get_bank(5))]);
}

#[test]
fn a_response_has_a_snapshot_pages_or_only_a_certificate() {
    let mut node = TestNode::new(&[3]);
    node.reset_time();
    node.commit_batches(2, 1);
    let (own, root_hash) = (node.get_progress(), node.chain.root.get_hash());
    let before_root = Progress { epoch: 1, ledger_size: 4, ..Progress::default() };
    let (empty, snapshot) = (Progress::default(), Some(SnapshotRequest::default()));
    // The requester, its held block, its request for a snapshot, and the damaged positions; the entries of each page,
    // and whether the response has a snapshot and a commit certificate.
    for (progress, held_hash, snapshot, damaged, expected) in [
        (empty, Hash::ZERO, None, 0..0, (vec![4, 2], false, false)),
        (empty, Hash::ZERO, None, 5..6, (vec![4], false, false)),
        (empty, Hash::ZERO, snapshot, 0..0, (vec![], true, false)),
        (empty, Hash::ZERO, snapshot, 5..6, (vec![4], false, false)),
        (before_root, Hash::ZERO, snapshot, 0..0, (vec![2], false, false)),
        (before_root, root_hash, None, 0..0, (vec![], false, true)),
        (own, Hash::ZERO, snapshot, 0..0, (vec![], false, false)),
    ] {
        node.get_store_mut().damaged = damaged;
        let responder = Responder {
            history: node.get_certified_history(),
            chain: &node.chain,
            highest: None,
            highest_key: (0, Hash::ZERO),
            timeout_certificate: None,
            progress: own,
            reads: &Reads::default(),
            settings: &Settings { snapshot_distance: 106, ..Settings::default() },
        };
        let request = SyncRequest {
            id: 1,
            progress,
            held_blocks: vec![held_hash],
            awaited_markers: Vec::new(),
            snapshot,
        };
        let response = responder.build_sync_response(&request, None).unwrap();
        let entry_counts = Vec::from_iter(response.pages.iter().map(|page| page.entries.len()));
        assert_eq!(
            (entry_counts, response.snapshot.is_some(), response.commit.is_some()),
            expected,
            "{request:?}"
        );
    }
}
