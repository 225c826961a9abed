//! Open requests, reads and answers from the history, without a cluster.

use meridel_types::{
    ErrorCode, Hash, Item, Nonce, Payload, ReadQuery,
    api::{Request, Response},
};

use super::{
    history::{HistoryQueries, build_response, has_certified_answer},
    reads::{Reads, select_authentic_blocks},
    requests::Requests,
};
use crate::{
    MarkedBlock,
    persistence::tests::{TestNode, get_bank},
};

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
fn a_read_is_proven_only_by_a_block_with_its_marker() {
    let (mut node, mut reads) = (TestNode::new(&[1]), Reads::default());
    let query = ReadQuery::new(Nonce([1; 16]), Some(get_bank(1)));
    [1, 2].into_iter().for_each(|id| assert!(reads.add_read(id, query)));
    let first_marker = reads.mark_reads(Nonce([2; 16]), 0);
    reads.add_read(3, query);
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
fn marked_reads_count_towards_the_limit() {
    let (mut reads, query) = (Reads::default(), ReadQuery::new(Nonce([1; 16]), None));
    reads.add_read(0, query);
    reads.mark_reads(Nonce([2; 16]), 0);
    assert_eq!((1..200_000).find(|id| !reads.add_read(*id, query)), Some(100_000));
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
    // The request, whether a recovering node may answer it, and the refusal.
    for (request, is_certified, expected) in [
        (Request::GetReceipt { position: 2 }, true, None),
        (Request::GetReceipt { position: 0 }, true, Some(ErrorCode::Unavailable)),
        (Request::GetReceipt { position: 3 }, false, Some(ErrorCode::NotFound)),
        (find_receipt("1"), false, None),
        (find_receipt("3"), false, Some(ErrorCode::NotFound)),
        (Request::GetHistory { position: 1, limit: u32::MAX }, true, None),
        (Request::GetHistory { position: 3, limit: 1 }, false, None),
        (Request::GetHistory { position: 4, limit: 1 }, false, Some(ErrorCode::NotFound)),
        (Request::GetConsistencyProof { old_size: 1, new_size: 3 }, true, None),
        (Request::GetConsistencyProof { old_size: 2, new_size: 1 }, false, Some(ErrorCode::NotFound)),
    ] {
        assert_eq!(has_certified_answer(&request, 3), is_certified, "{request:?}");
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
