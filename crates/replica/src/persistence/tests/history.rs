use super::TestNode;
use crate::EntryRequest;

#[test]
fn a_range_is_proven_or_empty() {
    let mut node = TestNode::new(&[6]);
    let target = (6, node.chain.root.get_ledger().history_root);
    node.commit_batches(2, 1);
    node.get_store_mut().damaged = 0..1;
    // The request's start, end, size and epoch; the number of entries, and whether a newer commit follows.
    for ((start, end, size, commit_epoch), expected) in [
        ((1, 4, 6, None), (3, false)),
        ((1, 6, 6, Some(0)), (5, true)),
        ((1, 6, 6, Some(1)), (5, false)),
        ((0, 4, 6, Some(0)), (0, false)),
        ((4, 4, 6, None), (0, false)),
        ((4, 7, 6, None), (0, false)),
        ((4, 6, 9, None), (0, false)),
        ((u64::MAX - 1, u64::MAX, u64::MAX, None), (0, false)),
    ] {
        let request = EntryRequest { start, end, size, commit_epoch };
        let range = node.get_certified_history().build_entry_range(request, usize::MAX).unwrap();
        assert_eq!((range.entries.len(), range.newer_commit.is_some()), expected, "{request:?}");
        assert_eq!(range.verify(target).is_ok(), expected.0 > 0, "{request:?}");
    }
}

#[test]
fn a_receipt_has_the_last_certificate_of_its_epoch() {
    let mut node = TestNode::new(&[2]);
    let first_membership = node.get_membership().clone();
    node.reset_time();
    node.commit_batches(1, 1);
    for (position, membership, expected_size) in [(0, &first_membership, 3), (3, node.get_membership(), 4)] {
        let receipt = node.get_certified_history().build_receipt(position, None).unwrap();
        assert_eq!(
            (receipt.verify(membership), receipt.certificate.header.ledger.size),
            (Ok(()), expected_size)
        );
    }
}

#[test]
fn a_gap_counts_in_the_size_and_as_a_defect_until_it_is_filled() {
    let (mut node, mut peer) = (TestNode::new(&[2]), TestNode::new(&[2, 3]));
    assert_eq!([2, 3].map(|size| node.storage.get_history().can_open_gap(size)), [false, true]);
    node.storage.get_history_mut().open_gap(peer.chain.ledger.get_frontier()).unwrap();
    let history = node.storage.get_history();
    assert_eq!((history.get_size(), history.count_defects(7), history.can_open_gap(9)), (5, 5, false));
    for (positions, expected) in [(2..4, false), (4..5, true)] {
        let entries = &peer.get_store_mut().entries[positions];
        assert_eq!(node.storage.get_history_mut().fill_gap(entries).unwrap(), expected);
    }
    assert_eq!(node.storage.get_history().count_defects(5), 0);
}
