use std::{ops::Range, sync::Arc};

use super::{EntryTransfer, Purpose, TransferContext};
use crate::{
    EntryRange, EntryRequest, Fallible, NewerCommit,
    nonces::Nonces,
    persistence::tests::{TestNode, TestStore},
    sync::{
        fetcher::{Candidate, Demand, FetchTiming},
        range_job::RangeJob,
    },
    testing::get_bank,
};

const TIMING: FetchTiming = FetchTiming { now_us: 0, distance_us: 0, timeout_us: 100_000 };

/// Returns a node with four entries and `gap`. If `is_detached`, its root has eight.
fn build_node(gap: Range<u64>, is_detached: bool) -> TestNode {
    let mut node = TestNode::new(&[4]);
    node.get_store_mut().gap = gap;
    if is_detached {
        node.chain.move_root(TestNode::new(&[4, 4]).chain.commit.unwrap());
    }
    node
}

fn build_context(node: &TestNode) -> TransferContext<'_, TestStore> {
    TransferContext {
        now_us: 0,
        chain: &node.chain,
        history: node.storage.get_history(),
        window_range: None,
        replay_end: None,
        is_replay_suspended: false,
        hedge_delay: Default::default(),
    }
}

/// Makes one request, which `build_range` answers. Returns true if the answer is that of a liar.
fn download_range(
    transfer: &mut EntryTransfer,
    node: &TestNode,
    build_range: impl Fn(EntryRequest) -> EntryRange,
) -> Fallible<bool> {
    let (_, missing) = transfer.select_missing_range(build_context(node))?.unwrap();
    let demand = Demand { missing, response_bytes: 1 << 20, is_urgent: true, commit_epoch: None };
    let candidate =
        Candidate { bank: get_bank(1), claimed_size: 8, is_voter: true, is_leader: false, is_sending: false };
    let [(bank, request)] =
        transfer.plan_requests(&demand, &[candidate], false, TIMING, &mut Nonces::new([0; 32]))[..]
    else {
        panic!("expected one request");
    };
    let range = Arc::new(build_range(request));
    let ticket = transfer.accept_response(bank, &range, request.start, 0).unwrap();
    let result = RangeJob { ticket, range, key_hasher: None }.run();
    Ok(transfer
        .finish_response(result, &node.storage.get_history(), node.chain.is_detached(), TIMING)?
        .is_some())
}

#[test]
fn the_window_precedes_newer_entries_and_those_the_gap() {
    type Change = fn(&mut TransferContext<TestStore>);
    let cases: [(Range<u64>, bool, Change, _); 6] = [
        (0..0, false, |_| {}, None),
        (1..3, false, |_| {}, Some((Purpose::Gap, 1..3))),
        (1..3, true, |_| {}, Some((Purpose::NewerEntries, 4..8))),
        (1..3, true, |context| context.replay_end = Some(6), Some((Purpose::NewerEntries, 6..8))),
        (1..3, true, |context| context.is_replay_suspended = true, Some((Purpose::Gap, 1..3))),
        (1..3, true, |context| context.window_range = Some(3..4), Some((Purpose::TableRestore, 3..4))),
    ];
    for (gap, is_detached, change, expected) in cases {
        let (node, mut transfer) = (build_node(gap, is_detached), EntryTransfer::default());
        let mut context = build_context(&node);
        change(&mut context);
        assert_eq!(transfer.select_missing_range(context).unwrap(), expected);
        assert_eq!(transfer.is_active(), expected.is_some());
    }
}

#[test]
fn only_proven_entries_are_kept_and_only_false_ones_expose_their_sender() {
    let mut fork = TestNode::new(&[4]);
    fork.commit_batches(4, 2);
    // The server, whether it has lied, and the number of entries that are kept.
    for (peer, expected) in [
        (TestNode::new(&[4, 4]), (false, Some(4))),
        (fork, (true, None)),
        (TestNode::new(&[4]), (false, None)),
    ] {
        let (node, mut transfer) = (build_node(0..0, true), EntryTransfer::default());
        let build_range =
            |request| peer.get_certified_history().build_entry_range(request, usize::MAX).unwrap();
        let has_lied = download_range(&mut transfer, &node, build_range).unwrap();
        assert_eq!((has_lied, transfer.take_entries(4).map(|entries| entries.len())), expected);
    }
}

#[test]
fn a_range_of_the_gap_delays_the_next_request_unless_the_chain_is_detached() {
    let (node, peer, mut transfer) = (build_node(1..3, false), TestNode::new(&[4]), EntryTransfer::default());
    let build_range = |request| peer.get_certified_history().build_entry_range(request, usize::MAX).unwrap();
    download_range(&mut transfer, &node, build_range).unwrap();
    let pause_us = transfer.take_entries(1).unwrap().encoded.get_byte_count() as u64 / 25;
    assert_eq!(transfer.compute_deadline_us(false, 0), pause_us);
    assert_eq!([false, true].map(|is_detached| transfer.is_request_due(is_detached, 0)), [false, true]);
}

#[test]
fn the_root_moves_only_to_a_commit_that_is_proven_to_extend_it() {
    let (node, peer) = (build_node(0..0, true), TestNode::new(&[4, 4, 4]));
    let request = EntryRequest { start: 4, end: 8, size: 8, commit_epoch: Some(0) };
    let valid =
        peer.get_certified_history().build_entry_range(request, usize::MAX).unwrap().newer_commit.unwrap();
    let mut unsigned = valid.clone();
    Arc::make_mut(&mut unsigned.certificate).header.height += 1;
    let root = node.chain.root.get_ledger();
    // The size of the request's target, the commit, and whether it becomes the root.
    for (size, commit, expected) in [
        (8, valid.clone(), Some(true)),
        (7, valid.clone(), Some(false)),
        (
            8,
            NewerCommit { certificate: node.chain.commit.as_ref().unwrap().to_arc(), ..valid.clone() },
            Some(false),
        ),
        (8, NewerCommit { consistency_proof: Vec::new(), ..valid }, None),
        (8, unsigned, None),
    ] {
        let target = (size, root.history_root);
        let result =
            EntryTransfer::default().extend_to_commit(&node.chain, node.get_membership(), target, &commit);
        assert_eq!(result.ok().map(|root| root.is_some()), expected);
    }
}
