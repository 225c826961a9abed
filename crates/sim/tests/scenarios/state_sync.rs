//! A node with an empty disk adopts a snapshot, votes, and fills in older history.

use meridel_replica::{CertifiedSnapshot, Message, Progress, SnapshotRequest, SyncRequest};
use meridel_sim::{
    Cluster, DiskFault, Envelope, MessageGroup, Retry, RuleAction, RuleId, SECOND_US, Violation, get_bank,
};
use meridel_types::{
    BatchResult, DAY_MS, EntryBody, ErrorCode,
    api::{NodePhase, Request, Response},
};

use crate::{
    fault_cases::Editor,
    support::{Script, TestResult, build_config},
};

const NODE: usize = 3;
const OLD_COUNT: u64 = 6;

/// Commits old batches, an exclusion and recent batches, and empties the disk of `NODE`.
fn prepare_cluster(edit_snapshot: Option<fn(&mut CertifiedSnapshot)>) -> Result<Cluster, Violation> {
    let mut config = build_config(8, 2);
    (config.settings.snapshot_distance, config.settings.target_block_bytes) = (1, 1);
    let mut cluster = Cluster::new(config, 1);
    if let Some(edit_snapshot) = edit_snapshot {
        let edit = move |message: &mut Message| {
            if let Message::SyncResponse(response) = message {
                std::sync::Arc::make_mut(response)
                    .snapshot
                    .iter_mut()
                    .for_each(|snapshot| edit_snapshot(snapshot));
            }
        };
        cluster.set_interceptor(0, Box::new(Editor(edit)));
    }
    cluster.start_and_settle()?;
    (0..OLD_COUNT).try_for_each(|index| cluster.commit_batch(1, &format!("old-{index}")).map(drop))?;
    cluster.skip_time(8 * DAY_MS);
    cluster.commit_batch(NODE, "recent")?;
    cluster.submit_proof(1, 7);
    cluster.settle()?;
    cluster.commit_batch(1, "last")?;
    cluster.break_disk(NODE, DiskFault::Empty);
    Ok(cluster)
}

/// Drops the requests for the gap, except those for its first `allowed_count` entries.
fn block_gap_requests(cluster: &mut Cluster, allowed_count: u64) -> RuleId {
    cluster.add_rule(RuleAction::Drop, move |envelope| {
        matches!(&envelope.message, Message::EntryRequest(request) if request.size < OLD_COUNT && request.start >= allowed_count)
    })
}

fn wait_for_vote(cluster: &mut Cluster) -> TestResult {
    cluster.wait_until("the node votes", |cluster| cluster.get_status(NODE).phase == NodePhase::Voting)
}

fn fetch_receipt(cluster: &mut Cluster, position: u64) -> Result<Response, Violation> {
    let operation = cluster.send_request(NODE, Request::GetReceipt { position }, Retry::Never);
    cluster.wait_until("the node responds", |cluster| cluster.find_response(operation).is_some())?;
    Ok(cluster.find_response(operation).expect("the response has arrived").clone())
}

#[test]
fn a_node_votes_before_it_has_old_history_and_fills_the_gap_across_a_restart() -> TestResult {
    let mut cluster = prepare_cluster(None)?;
    let rule = block_gap_requests(&mut cluster, 2);
    cluster.start_node(NODE)?;
    wait_for_vote(&mut cluster)?;
    cluster.run_for(SECOND_US)?;
    let status = cluster.get_status(NODE);
    // The last old entry arrives with the window, as the proof of its start.
    assert_eq!((status.epoch, status.missing_entry_count), (1, OLD_COUNT - 1 - 2));
    for position in [0, OLD_COUNT - 2] {
        let response = fetch_receipt(&mut cluster, position)?;
        assert!(
            matches!(&response, Response::Error(error) if error.code == ErrorCode::Unavailable),
            "{response:?}"
        );
    }
    assert!(matches!(fetch_receipt(&mut cluster, OLD_COUNT)?, Response::Receipt(_)));

    assert_eq!(cluster.commit_batch(NODE, "recent")?.position, OLD_COUNT);
    let conflicting = cluster.submit_item(NODE, cluster.sign_batch(cluster.build_batch(NODE, "recent", 2)));
    cluster.wait_for_responses()?;
    let body = cluster.get_receipt(conflicting).entry.body;
    assert!(matches!(body, EntryBody::Batch { result: BatchResult::Conflict, .. }));

    cluster.crash_node(NODE);
    cluster.start_node(NODE)?;
    wait_for_vote(&mut cluster)?;
    assert!(cluster.get_status(NODE).missing_entry_count > 0);
    cluster.remove_rule(rule);
    cluster.settle()?;
    assert!(matches!(fetch_receipt(&mut cluster, 0)?, Response::Receipt(_)));
    Ok(())
}

#[test]
fn a_node_with_a_gap_serves_a_snapshot_only_if_it_can_prove_the_requesters_history() -> TestResult {
    let mut cluster = prepare_cluster(None)?;
    block_gap_requests(&mut cluster, 0);
    cluster.start_node(NODE)?;
    wait_for_vote(&mut cluster)?;
    for (ledger_size, is_snapshot_expected) in [(0, true), (3, false), (OLD_COUNT, true)] {
        let rule = cluster.add_rule(RuleAction::Hold, |envelope| {
            matches!(&envelope.message, Message::SyncResponse(response) if response.id == u64::MAX)
        });
        let request = SyncRequest {
            id: u64::MAX,
            progress: Progress { ledger_size, ..Progress::default() },
            held_blocks: Vec::new(),
            awaited_markers: Vec::new(),
            snapshot: Some(SnapshotRequest::default()),
        };
        cluster.inject_copies(1, &[NODE], &Message::SyncRequest(request));
        cluster.run_for(SECOND_US)?;
        let [Envelope { message: Message::SyncResponse(response), .. }] = &cluster.take_rule(rule)[..] else {
            panic!("expected one response for ledger_size {ledger_size}");
        };
        let prefix_size = response.snapshot.as_ref().map(|snapshot| snapshot.prefix.size);
        assert_eq!(prefix_size, is_snapshot_expected.then_some(ledger_size));
    }
    Ok(())
}

#[test]
fn a_snapshot_that_misstates_the_duplicate_window_is_fetched_elsewhere() -> TestResult {
    let edits: [fn(&mut CertifiedSnapshot); 3] = [
        |snapshot| snapshot.window_start = snapshot.window_end.clone(),
        |snapshot| snapshot.window_end = snapshot.window_start.clone(),
        |snapshot| {
            let mut entries = snapshot.window_start.entries.decode_entries().unwrap();
            entries[1].time_ms += 1;
            snapshot.window_start.entries = meridel_replica::EncodedEntries::from_entries(&entries);
        },
    ];
    for edit in edits {
        let mut cluster = prepare_cluster(Some(edit))?;
        let is_honest_sync = |envelope: &Envelope| {
            envelope.sender != 0 && envelope.recipient == NODE && envelope.get_group() == MessageGroup::Sync
        };
        let rule = cluster.add_rule(RuleAction::Drop, is_honest_sync);
        cluster.start_node(NODE)?;
        let is_refused =
            |cluster: &Cluster| cluster.get_status(NODE).counters.contains_key("invalid_snapshots");
        cluster.wait_until("a snapshot is refused", is_refused)?;
        assert_eq!(cluster.get_status(NODE).ledger_size, 0);
        cluster.remove_rule(rule);
        cluster.settle()?;
        assert_eq!(cluster.commit_batch(NODE, "recent")?.position, OLD_COUNT);
    }
    Ok(())
}

#[test]
fn the_turn_of_a_node_in_state_sync_costs_no_view_timeout() -> TestResult {
    let mut cluster = prepare_cluster(None)?;
    cluster.add_rule(RuleAction::Drop, |envelope| matches!(envelope.message, Message::EntryRequest(_)));
    cluster.start_node(NODE)?;
    cluster.run_for(SECOND_US)?;
    let (settings, first_view) = (meridel_replica::Settings::default(), cluster.get_status(1).view);
    // A whole rotation of the 7 voters, in simulated time.
    while cluster.get_status(1).view < first_view + 8 {
        let start_us = cluster.get_time_us();
        let operation = cluster.submit_batch(1, &format!("at-{start_us}"));
        cluster.wait_until("the receipt", |cluster| cluster.find_response(operation).is_some())?;
        assert!(cluster.get_time_us() - start_us < 1000 * settings.min_view_timeout_ms / 2);
        let view = cluster.get_status(1).view;
        cluster.run_for(1000 * settings.leader_term_ms - SECOND_US)?;
        cluster.wait_until("the term ends", |cluster| cluster.get_status(1).view > view)?;
    }
    assert!(cluster.get_status(NODE).missing_entry_count > 0);
    Ok(())
}

#[test]
fn a_lookup_never_returns_a_later_conflict() -> TestResult {
    let mut config = build_config(4, 1);
    config.settings.snapshot_distance = 1;
    let mut cluster = Cluster::new(config, 1);
    cluster.start_and_settle()?;
    for (batch_id, day_count) in [("reused", 0), ("other", 4), ("reused", 4), ("last", 0)] {
        cluster.commit_batch(1, batch_id)?;
        cluster.skip_time(day_count * DAY_MS);
    }
    cluster.break_disk(NODE, DiskFault::Empty);
    cluster.start_node(NODE)?;
    cluster.settle()?;
    let request = Request::FindReceipt { debtor: get_bank(1), batch_id: "reused".into() };
    let [complete, synced] = [0, NODE].map(|node| cluster.send_request(node, request.clone(), Retry::Never));
    cluster.run_for(SECOND_US)?;
    assert_eq!(cluster.get_receipt(complete).position, 0);
    let response = cluster.find_response(synced);
    assert!(
        matches!(response, Some(Response::Error(error)) if error.code == ErrorCode::NotFound),
        "{response:?}"
    );
    Ok(())
}
