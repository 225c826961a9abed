use meridel_types::testing::TEST_TIME_MS;

use super::{TestNode, TestStore};
use crate::{
    EncodedEntries,
    persistence::{
        records::Record,
        table_restore::{RestorePhase, TableRestore},
    },
};

/// Returns a node with seven batches and a reset of ledger time.
fn build_node() -> TestNode {
    let mut node = TestNode::new(&[7]);
    node.reset_time();
    node.chain.is_restoring = true;
    node
}

#[test]
fn a_failed_restore_is_repeated_only_if_it_needs_no_repair() {
    let cases: [(fn(&mut TestStore), _); 5] = [
        (|_| {}, RestorePhase::CheckpointDue),
        (|store| store.archived = 2..3, RestorePhase::Due),
        (|store| store.damaged = 2..3, RestorePhase::Blocked),
        (|store| (store.archived, store.damaged) = (2..3, 5..6), RestorePhase::Due),
        (|store| store.gap = 0..2, RestorePhase::Blocked),
    ];
    for (index, (set_fault, expected)) in cases.into_iter().enumerate() {
        let (mut node, mut restore) = (build_node(), TableRestore::default());
        set_fault(node.get_store_mut());
        restore.restore_records(&mut node.storage, &mut node.chain, false).unwrap();
        assert_eq!(restore.get_phase(), expected, "case {index}");
        let is_restored = expected == RestorePhase::CheckpointDue;
        assert_eq!(restore.build_record(&node.chain.ledger).is_some(), is_restored, "case {index}");
    }
}

#[test]
fn peers_supply_a_window_that_the_archive_does_not() {
    let (mut node, mut restore, mut requests) = (build_node(), TableRestore::default(), Vec::new());
    node.get_store_mut().archived = 0..8;
    for _ in 0..10 {
        restore.restore_records(&mut node.storage, &mut node.chain, false).unwrap();
        let Some(missing) = restore.find_missing_range(&node.chain, &node.storage.get_history()) else {
            break;
        };
        let entries = &node.get_store_mut().entries[missing.start as usize..missing.end as usize];
        let entries = EncodedEntries::from_entries(entries);
        restore.store_entries(&mut node.storage, &entries).unwrap();
        requests.push(missing);
    }
    assert_eq!((requests.first(), requests.last()), (Some(&(7..8)), Some(&(0..8))));
    assert_eq!(node.get_store_mut().restore, Some((0, TEST_TIME_MS - 1000)));
}

#[test]
fn only_a_replay_executes_before_a_checkpoint_holds_the_restored_table() {
    for is_replaying in [false, true] {
        let (TestNode { mut chain, mut storage, .. }, mut restore) = (build_node(), TableRestore::default());
        assert!(restore.restore_records(&mut storage, &mut chain, is_replaying).unwrap());
        assert!(!restore.finish_checkpoint(&mut chain) && chain.is_restoring != is_replaying);
        assert!(
            restore.start_checkpoint(&mut chain)
                && !restore.start_checkpoint(&mut chain)
                && chain.is_restoring
        );
        assert!(restore.finish_checkpoint(&mut chain) && !chain.is_restoring);
    }
}

#[test]
fn a_start_restores_the_table_unless_its_checkpoint_has() {
    // The checkpoint's records and the gap; the phase, and whether the replay waits.
    for (records, gap, expected) in [
        (vec![Record::TableRestored], 0..2, (RestorePhase::Complete, false)),
        (vec![], 0..0, (RestorePhase::Due, false)),
        (vec![], 0..2, (RestorePhase::Due, true)),
    ] {
        let (mut node, mut restore) = (build_node(), TableRestore::default());
        node.get_store_mut().gap = gap;
        let is_waiting =
            restore.load_checkpoint(&node.storage.get_history(), &node.chain.ledger, &records).unwrap();
        assert_eq!((restore.get_phase(), is_waiting), expected);
    }
}
