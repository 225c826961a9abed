//! Open requests, reads and answers from the history, without a cluster.

use meridel_types::{
    ErrorCode, Hash, Item, Nonce, Payload, ReadQuery,
    api::{Request, Response},
    encode,
};

use super::{
    availability::Availability,
    history::{HistoryQueries, build_response},
    reads::{Reads, select_authentic_blocks},
    requests::{EntrySource, MAX_STORED_RECEIPT_BYTES, Requests},
};
use crate::{MarkedBlock, Output, persistence::tests::TestNode, testing::get_bank};

fn commit_markers(node: &mut TestNode, read_markers: &[Hash]) -> MarkedBlock {
    node.commit_block(Payload { items: Vec::new(), read_markers: read_markers.to_vec() })
}

#[test]
fn a_commit_answers_each_open_request_for_its_item_once() {
    let (node, mut requests) = (TestNode::new(&[]), Requests::default());
    let [item, other] =
        ["a", "b"].map(|batch_id| Item::Batch(node.consortium.sign_batch(0, batch_id, &[(1, 1)])));
    for (id, item) in [(1, &item), (2, &item), (3, &item), (4, &other)] {
        requests.open_request(id);
        requests.add_waiter(id, item);
    }
    requests.add_waiter(5, &item);
    assert_eq!([1, 1].map(|id| requests.close_request(id)), [true, false]);
    [7, 8].into_iter().for_each(|position| requests.complete_waiters(&item.compute_key(), position, None));
    requests.close_request(2);
    requests.drop_closed_receipts();
    let ready = requests.take_ready_receipts();
    assert_eq!(Vec::from_iter(ready.iter().map(|(id, position, _)| (*id, *position))), [(3, 7)]);
    assert_eq!(requests.take_waiters(&other.compute_key()), [(4, other)]);
}

#[test]
fn a_waiting_receipt_is_refused_once_and_only_while_its_request_is_open() {
    let mut requests = Requests::default();
    [1, 3].into_iter().for_each(|id| requests.open_request(id));
    [1, 2, 1].into_iter().for_each(|id| requests.queue_receipt(id, 0, EntrySource::Store));
    let outputs = requests.refuse_ready_receipts(&ErrorCode::Unavailable.with("behind"));
    assert!(matches!(outputs[..], [Output::Respond { id: 1, response: Response::Error(_) }]), "{outputs:?}");
    assert_eq!([1, 3].map(|id| requests.is_open(id)), [false, true]);
}

#[test]
fn receipts_from_the_store_leave_in_bounded_steps_and_delay_none_from_memory() {
    let (mut node, mut requests) = (TestNode::new(&[]), Requests::default());
    let batch = node.consortium.sign_batch(0, "large", &[(1, 1); 10_000]);
    node.commit_block(Payload { items: vec![Item::Batch(batch)], read_markers: Vec::new() });
    let queries = HistoryQueries { history: node.get_certified_history(), table: node.storage.get_table() };
    let receipt = queries.history.build_receipt(0, None).unwrap();
    let max_count = MAX_STORED_RECEIPT_BYTES.div_ceil(encode(&receipt).len());
    let last_id = 3 * max_count as u64;
    (0..=last_id).for_each(|id| requests.open_request(id));
    (0..last_id).for_each(|id| requests.queue_receipt(id, 0, EntrySource::Store));
    requests.queue_receipt(last_id, 0, EntrySource::Memory(receipt.entry));
    for expected_count in [max_count + 1, max_count, max_count] {
        let mut outputs = Vec::new();
        let build_receipt = |position, source| build_response(queries.answer_submission(position, source));
        requests.answer_ready_receipts(build_receipt, &mut outputs).unwrap();
        assert_eq!((outputs.len(), requests.is_open(last_id)), (expected_count, false));
    }
    assert!(!requests.has_ready_receipts());
}

#[test]
fn a_read_is_proven_only_by_a_block_with_its_marker() {
    let (mut node, mut reads) = (TestNode::new(&[1]), Reads::default());
    let query = ReadQuery::new(Nonce([1; 16]), Some(get_bank(1)));
    [1, 2].into_iter().for_each(|id| reads.add_read(id, query, &node.chain.ledger).unwrap());
    let first_marker = reads.mark_reads(Nonce([2; 16]), 0);
    reads.add_read(3, query, &node.chain.ledger).unwrap();
    let second_marker = reads.mark_reads(Nonce([3; 16]), 1);
    assert_eq!(reads.collect_awaited_markers(), [first_marker, second_marker]);
    // The markers of the first of two blocks, and the answered requests. Request 2 is closed.
    for (markers, expected_ids) in
        [(&[][..], &[][..]), (&[Hash::ZERO, first_marker], &[1]), (&[first_marker, second_marker], &[3])]
    {
        let blocks = [commit_markers(&mut node, markers), commit_markers(&mut node, &[])];
        let proofs =
            reads.prove_reads(&blocks, node.chain.commit.as_ref().unwrap(), &node.chain.ledger, |id| id != 2);
        assert_eq!(Vec::from_iter(proofs.iter().map(|(id, _)| *id)), expected_ids);
        proofs.iter().for_each(|(_, proof)| proof.verify(&query, node.get_membership()).unwrap());
    }
}

#[test]
fn a_read_needs_a_member_and_room_beside_the_marked_reads() {
    let (ledger, mut reads) = (TestNode::new(&[]).chain.ledger, Reads::default());
    let find_refusal = |reads: &mut Reads, bank| {
        reads.add_read(0, ReadQuery::new(Nonce([1; 16]), bank), &ledger).err().map(|error| error.code)
    };
    assert_eq!(
        [0, 9].map(|index| find_refusal(&mut reads, Some(get_bank(index)))),
        [None, Some(ErrorCode::NotFound)]
    );
    reads.mark_reads(Nonce([2; 16]), 0);
    let first_refusal = (1..200_000).find_map(|count| Some((count, find_refusal(&mut reads, None)?)));
    assert_eq!(first_refusal, Some((100_000, ErrorCode::Overloaded)));
}

#[test]
fn a_node_that_is_not_current_answers_only_what_cannot_be_outdated() {
    let node = TestNode::new(&[3]);
    let mut detached = TestNode::new(&[3]).chain;
    detached.move_root(TestNode::new(&[3, 1]).chain.commit.unwrap());
    let batch = Item::Batch(node.consortium.sign_batch(0, "a", &[(1, 1)]));
    // The chain, whether the node recovers, and the age of its ledger.
    let states = [
        (&node.chain, false, 0),
        (&node.chain, true, 0),
        (&detached, false, 2_000),
        (&detached, false, 2_001),
    ];
    for (request, expected) in [
        (Request::GetNodeStatus, [true, true, true, true]),
        (Request::Submit(batch), [true, false, true, false]),
        (Request::Read(ReadQuery::new(Nonce([1; 16]), None)), [true, false, false, false]),
        (Request::GetReceipt { position: 2 }, [true, true, false, false]),
        (Request::GetReceipt { position: 3 }, [true, false, false, false]),
        (Request::GetHistory { position: 3, limit: 1 }, [true, false, false, false]),
        (Request::GetConsistencyProof { old_size: 1, new_size: 3 }, [true, true, false, false]),
    ] {
        let are_admitted = states.map(|(chain, is_recovering, age_ms)| {
            let availability = Availability {
                chain,
                rejoin: &Default::default(),
                is_recovering,
                unix_ms: node.time_ms + age_ms,
            };
            availability.admit_request(request.clone()).is_some()
        });
        assert_eq!(are_admitted, expected, "{request:?}");
    }
}

#[test]
fn the_blocks_of_a_peer_count_only_while_they_lead_to_the_root() {
    let mut node = TestNode::new(&[]);
    let blocks = [1, 2, 3].map(|byte| commit_markers(&mut node, &[Hash([byte; 32])]));
    type Forgery = fn(&mut Vec<MarkedBlock>);
    let cases: [(Forgery, usize); 5] = [
        (|_| {}, 3),
        (|blocks| blocks[0].read_markers[0] = Hash::ZERO, 2),
        (|blocks| blocks[1].header.view = 1, 1),
        (|blocks| _ = blocks.remove(1), 1),
        (|blocks| _ = blocks.pop(), 0),
    ];
    for (index, (forge, expected_count)) in cases.into_iter().enumerate() {
        let mut blocks = blocks.to_vec();
        forge(&mut blocks);
        assert_eq!(
            select_authentic_blocks(&blocks, node.chain.root.get_hash()).len(),
            expected_count,
            "case {index}"
        );
    }
}

#[test]
fn the_history_gives_a_proof_or_the_cause_of_its_refusal() {
    let mut node = TestNode::new(&[3]);
    node.get_store_mut().damaged = 0..1;
    let find_receipt =
        |batch_id: &str| Request::FindReceipt { debtor: get_bank(0), batch_id: batch_id.into() };
    for (request, expected) in [
        (Request::GetReceipt { position: 2 }, None),
        (Request::GetReceipt { position: 0 }, Some(ErrorCode::Unavailable)),
        (Request::GetReceipt { position: 3 }, Some(ErrorCode::NotFound)),
        (find_receipt("1"), None),
        (find_receipt("3"), Some(ErrorCode::NotFound)),
        (Request::GetHistory { position: 1, limit: u32::MAX }, None),
        (Request::GetHistory { position: 3, limit: 1 }, None),
        (Request::GetHistory { position: 4, limit: 1 }, Some(ErrorCode::NotFound)),
        (Request::GetConsistencyProof { old_size: 1, new_size: 3 }, None),
        (Request::GetConsistencyProof { old_size: 2, new_size: 1 }, Some(ErrorCode::NotFound)),
    ] {
        let queries =
            HistoryQueries { history: node.get_certified_history(), table: node.storage.get_table() };
        let result = match build_response(queries.answer_request(request.clone())).unwrap() {
            Response::Receipt(receipt) => receipt.verify(node.get_membership()),
            Response::History(page) => page.verify(node.get_membership()).map(drop),
            Response::Error(error) => Err(error),
            _ => Ok(()),
        };
        assert_eq!(result.err().map(|error| error.code), expected, "{request:?}");
    }
}
