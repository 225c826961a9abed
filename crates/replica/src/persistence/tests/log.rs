use meridel_consensus::DurableState;
use meridel_types::StatementKind;

use super::{TestNode, TestStore};
use crate::{
    Recovered,
    persistence::{
        log::{CompletedSync, Log},
        log_replay::LogReplay,
        records::{CheckpointState, Record},
        storage::Storage,
    },
};

fn build_state(view: u64) -> DurableState {
    DurableState { timed_out_view: Some(view), ..DurableState::default() }
}

#[test]
fn a_sync_confirms_only_the_state_and_the_requests_from_before_its_start() {
    let (mut log, mut storage) = (Log::default(), Storage::new(TestStore::default(), 0));
    assert_eq!(log.start_required_sync(&mut storage, build_state(0), 0).unwrap(), None);
    for id in 1..=3 {
        log.append_record(&mut storage, &Record::Timeout { view: id }).unwrap();
        log.await_sync(id);
        log.require_sync();
        assert_eq!(log.start_required_sync(&mut storage, build_state(id), id * 100).unwrap(), Some(id));
    }
    log.await_sync(4);
    assert_eq!(storage.lend_to_driver().sync_lengths, [1, 2, 3]);
    // The reported sync, and those that it completes.
    for (reported_id, expected_ids) in [(2, &[1, 2][..]), (2, &[]), (3, &[3])] {
        let build_sync = |&id| CompletedSync {
            state: build_state(id),
            duration_us: 1000 - id * 100,
            request_ids: vec![id],
        };
        assert_eq!(
            log.complete_syncs(reported_id, 1000),
            Vec::from_iter(expected_ids.iter().map(build_sync))
        );
    }
    assert!(!log.has_pending_sync());
}

#[test]
fn a_replay_logs_nothing_and_ends_with_a_sync() {
    let (mut log, mut storage) = (Log::default(), Storage::new(TestStore::default(), 0));
    log.start_replay();
    log.append_record(&mut storage, &Record::Timeout { view: 1 }).unwrap();
    log.suspend_replay(LogReplay::new(Recovered::default()).unwrap().0, 0);
    assert!(log.take_due_replay(99_999).is_none() && log.is_replay_suspended());
    assert!(log.take_due_replay(100_000).is_some() && !log.is_replay_suspended());
    log.finish_replay();
    log.start_required_sync(&mut storage, build_state(1), 100_000).unwrap();
    assert_eq!(storage.lend_to_driver().sync_lengths, [0]);
}

#[test]
fn a_replay_applies_the_checkpoint_first_and_skips_certificates_of_closed_epochs() {
    let (log, mut node) = (Log::default(), TestNode::new(&[1]));
    let header = node.chain.commit.as_ref().unwrap().header;
    let highest = node.consortium.certify(node.get_membership(), StatementKind::Prepare, header);
    let state = CheckpointState {
        ledger: node.chain.ledger.to_snapshot(),
        epoch_start: header.ledger,
        commit: None,
        records: vec![Record::Timeout { view: 1 }, Record::Highest(highest)],
    };
    log.write_checkpoint(&mut node.storage, (1, 0), &state).unwrap();
    log.append_record(&mut node.storage, &Record::Timeout { view: 2 }).unwrap();
    let store = node.get_store_mut();
    let recovered = Recovered {
        checkpoint: store.checkpoint.take(),
        records: store.records.clone(),
        has_lost_data: false,
    };
    // The view of each timeout, and `None` for the certificate.
    for (epoch, expected) in [(0, &[Some(1), None, Some(2)][..]), (1, &[Some(1), Some(2)])] {
        let (mut replay, mut views) = (LogReplay::new(recovered.clone()).unwrap().0, Vec::new());
        while let Some(record) = replay.find_next_record(epoch).unwrap() {
            views.push(if let Record::Timeout { view } = record { Some(view) } else { None });
            replay.pop_record();
        }
        assert_eq!(views, expected);
    }
}
