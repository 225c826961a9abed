//! State sync at an empty voter, whose peers have six entries in two epochs.

use meridel_consensus::Signer;
use meridel_types::{Hash, Item, Payload};

use super::{SnapshotContext, StateSync, skipped_entries::SkippedEntries};
use crate::{
    CertifiedSnapshot, Progress, Settings, SnapshotRequest, SyncRequest, SyncResponse,
    persistence::{encoded_entries::DecodedEntries, tests::TestNode},
    queries::reads::Reads,
    sync::{peer_views::PeerViews, serving::responses::Responder},
    testing::get_bank,
};

fn build_response() -> SyncResponse {
    let mut peer = TestNode::new(&[3]);
    peer.reset_time();
    peer.commit_batches(2, 1);
    let responder = Responder {
        history: peer.get_certified_history(),
        chain: &peer.chain,
        highest: None,
        highest_key: (0, Hash::ZERO),
        timeout_certificate: None,
        progress: peer.get_progress(),
        reads: &Reads::default(),
        settings: &Settings { snapshot_distance: 1, ..Settings::default() },
    };
    let (progress, snapshot) = (Progress::default(), Some(SnapshotRequest::default()));
    let request =
        SyncRequest { id: 1, progress, held_blocks: Vec::new(), awaited_markers: Vec::new(), snapshot };
    responder.build_sync_response(&request, None).unwrap()
}

fn build_peers(ledger_size: u64) -> PeerViews {
    PeerViews::from_progress(Progress { ledger_size, ..Progress::default() })
}

#[test]
fn only_a_recovering_node_keeps_links() {
    let (node, response, mut state_sync) = (TestNode::new(&[]), build_response(), StateSync::default());
    let (membership, rule_set) = (node.get_membership(), node.chain.ledger.get_epoch_rule_set());
    let mut signer = Signer::new(
        membership.clone(),
        rule_set,
        node.chain.root,
        &[node.consortium.secrets[0].voting_key.clone()],
    );
    for first_epoch in [0, 1] {
        assert_eq!(state_sync.prepare_links(&signer, &node.chain), Some(first_epoch));
        state_sync.verify_links(first_epoch, &response.links, membership).unwrap();
        assert_eq!(state_sync.select_voters(membership).get_epoch(), 1);
    }
    signer.set_fence();
    assert_eq!(state_sync.prepare_links(&signer, &node.chain), None);
    assert_eq!(state_sync.select_voters(membership).get_epoch(), 0);
}

#[test]
fn a_snapshot_must_be_proven_and_recent() {
    type Change = fn(&mut CertifiedSnapshot);
    // The number of links, the voters' size now and at the request, and a forgery; whether the snapshot counts.
    let cases: [(usize, u64, _, Change, _); 8] = [
        (1, 16, None, |_| {}, Some(true)),
        (0, 16, None, |_| {}, Some(false)),
        (1, 17, None, |_| {}, Some(false)),
        (1, 17, Some(16), |_| {}, Some(true)),
        (1, 17, Some(17), |_| {}, Some(false)),
        (1, 6, None, |snapshot| snapshot.ledger = TestNode::new(&[6]).chain.ledger.to_snapshot(), None),
        (1, 6, None, |snapshot| snapshot.prefix.size = 1, None),
        (1, 6, None, |snapshot| snapshot.window_start = snapshot.window_end.clone(), None),
    ];
    let (node, response) = (TestNode::new(&[]), build_response());
    for (index, (link_count, claimed_size, requested_size, forge, expected)) in cases.into_iter().enumerate()
    {
        let (mut state_sync, mut snapshot) = (StateSync::default(), response.snapshot.clone().unwrap());
        forge(&mut snapshot);
        state_sync.verify_links(0, &response.links[..link_count], node.get_membership()).unwrap();
        let peers = &build_peers(claimed_size);
        let context = SnapshotContext {
            own: node.get_progress(),
            fault_bound: 1,
            snapshot_distance: 10,
            peers,
            requested_size,
        };
        let result = state_sync.verify_snapshot(&snapshot, &context);
        assert_eq!(result.ok().map(|certificate| certificate.is_some()), expected, "case {index}");
    }
}

#[test]
fn a_prefix_that_is_not_the_own_history_needs_a_gap_and_f_plus_1_voters() {
    let (node, peer, mut state_sync) = (TestNode::new(&[2]), TestNode::new(&[2, 4]), StateSync::default());
    let request = state_sync.build_request(get_bank(1), 0, &build_peers(5), (node.get_membership(), 2), 0);
    assert_eq!((request.anchor_size, state_sync.take_requested_size(get_bank(1))), (Some(5), Some(5)));
    // The sender, the prefix's size, and whether the snapshot opens a gap.
    for (index, size, opens_gap, expected) in [
        (9, 2, false, true),
        (1, 5, true, false),
        (9, 5, true, false),
        (2, 5, false, false),
        (2, 4, true, false),
        (2, 5, true, true),
    ] {
        let prefix = peer.storage.get_history().build_prefix(size).unwrap().unwrap();
        let (own, membership) = (node.chain.ledger.get_frontier(), node.get_membership());
        let is_accepted =
            state_sync.accept_prefix(get_bank(index), &prefix, own, opens_gap, membership).unwrap();
        assert_eq!(is_accepted, expected, "{index} {size} {opens_gap}");
    }
}

#[test]
fn a_logged_snapshot_needs_the_link_of_every_skipped_epoch() {
    for (epoch, expected_count) in [(1, Some(1)), (2, None)] {
        let mut state_sync = StateSync::default();
        state_sync.keep_logged_links(build_response().links);
        assert_eq!(state_sync.take_logged_links(0..epoch).ok().map(|links| links.len()), expected_count);
    }
}

#[test]
fn skipped_entries_get_the_records_of_their_execution() {
    let mut peer = TestNode::new(&[40]);
    let conflict = Item::Batch(peer.consortium.sign_batch(0, "39", &[(1, 2)]));
    peer.commit_block(Payload { items: vec![conflict], read_markers: Vec::new() });
    peer.commit_batches(2, 1);
    let DecodedEntries { encoded, entries, leaf_hashes } =
        DecodedEntries::from_entries(&peer.get_store_mut().entries);
    let (mut skipped, mut node, mut group_lengths) =
        (SkippedEntries::new(0, entries, &encoded, leaf_hashes), TestNode::new(&[]), Vec::new());
    while let Some(group) = skipped.take_group(node.storage.get_table()).unwrap() {
        node.storage.get_history_mut().append_entries(&group).unwrap();
        group_lengths.push(group.len());
    }
    assert_eq!(group_lengths, [32, 8, 3]);
    assert_eq!(node.get_store_mut().table, peer.get_store_mut().table);
}
