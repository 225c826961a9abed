//! The same keys have certified two histories, as after a rehearsal. A node keeps its own, and a usable disk.

use std::sync::Arc;

use meridel_replica::{HistoryPrefix, Message, SyncResponse};
use meridel_sim::{
    Cluster, ClusterConfig, DiskFault, Envelope, NodeIndex, RuleAction, RuleId, SECOND_US, Violation,
};
use meridel_types::{DAY_MS, api::NodePhase, merkle::Frontier};

use crate::support::{Script, TestResult, build_config};

const NODE: NodeIndex = 0;
const FORK_MESSAGE: &str = "has another certified history";

#[derive(Clone, Copy, PartialEq)]
enum ResponseKind {
    Pages,
    Snapshot,
}

fn commit_batches(cluster: &mut Cluster, prefix: &str, count: usize) -> TestResult {
    (0..count).try_for_each(|index| cluster.commit_batch(1, &format!("{prefix}-{index}")).map(drop))
}

/// Returns a cluster whose nodes have `count` entries. Equal arguments give equal histories.
fn found_ledger(prefix: &str, count: usize) -> Result<Cluster, Violation> {
    found_configured_ledger(build_config(4, 1), prefix, count)
}

/// A checkpoint covers its 3 entries. So a backup holds all, and the checker does not compare them at a start.
fn found_checkpointed_ledger(prefix: &str) -> Result<Cluster, Violation> {
    let config = ClusterConfig { checkpoint_record_count: 1, ..build_config(4, 1) };
    let mut cluster = found_configured_ledger(config, prefix, 3)?;
    cluster.run_for(SECOND_US)?;
    Ok(cluster)
}

fn found_configured_ledger(
    mut config: ClusterConfig,
    prefix: &str,
    count: usize,
) -> Result<Cluster, Violation> {
    // Each page has one entry.
    (config.settings.snapshot_distance, config.settings.target_block_bytes) = (5, 1);
    let mut cluster = Cluster::new(config, 1);
    cluster.start_and_settle()?;
    commit_batches(&mut cluster, prefix, count)?;
    cluster.settle()?;
    Ok(cluster)
}

/// Commits 20 entries without `NODE`, which then requests them. Returns the rule that holds the responses.
fn hold_responses(cluster: &mut Cluster, prefix: &str, kind: ResponseKind) -> Result<RuleId, Violation> {
    let isolation = cluster.isolate_nodes(&[NODE]);
    commit_batches(cluster, prefix, 20)?;
    let rule =
        cluster.add_rule(RuleAction::Hold, |envelope| matches!(envelope.message, Message::SyncResponse(_)));
    cluster.remove_rule(isolation);
    if kind == ResponseKind::Snapshot {
        cluster.crash_node(NODE);
        cluster.start_node(NODE)?;
    }
    cluster.run_for(3 * SECOND_US)?;
    Ok(rule)
}

/// Returns the responses that `NODE` gets in `cluster`, which continues with batches named `foreign`.
fn record_foreign_responses(mut cluster: Cluster, kind: ResponseKind) -> Result<Vec<Envelope>, Violation> {
    let rule = hold_responses(&mut cluster, "foreign", kind)?;
    let responses = cluster.take_rule(rule);
    let has_kind = |envelope: &Envelope| {
        matches!(&envelope.message, Message::SyncResponse(response) if match kind {
            ResponseKind::Pages => !response.pages.is_empty(),
            ResponseKind::Snapshot => response.snapshot.is_some(),
        })
    };
    let responses = Vec::from_iter(responses.into_iter().filter(has_kind));
    assert!(!responses.is_empty());
    Ok(responses)
}

/// Delivers the responses of `foreign`, changed by `edit`, to the lagging `NODE` of `own`. Checks that the node
/// logs none of them, and follows `own` after a restart. Returns its counter of invalid snapshots, or why it stopped.
fn deliver_foreign_responses(
    mut own: Cluster,
    foreign: Cluster,
    kind: ResponseKind,
    edit: fn(&mut SyncResponse),
) -> Result<Result<u64, String>, Violation> {
    let rule = hold_responses(&mut own, "own", kind)?;
    let log = own.edit_log(NODE, |records| records.clone());
    for mut envelope in record_foreign_responses(foreign, kind)? {
        if let Message::SyncResponse(response) = &mut envelope.message {
            let response = Arc::make_mut(response);
            response.id = u64::MAX;
            edit(response);
        }
        own.inject_message(envelope);
    }
    let result = own.run_for(10);
    assert!(
        own.edit_log(NODE, |records| *records == log),
        "the node has logged a foreign response: {result:?}"
    );
    let result = result.map(|()| own.get_counter(NODE, "invalid_snapshots"));
    own.take_rule(rule);
    own.crash_node(NODE);
    own.start_node(NODE)?;
    own.settle()?;
    assert_eq!(own.get_status(NODE).ledger_size, own.get_ledger_size() as u64);
    Ok(result.map_err(|violation| violation.message))
}

#[test]
fn a_page_or_snapshot_of_another_history_stops_the_node_and_is_not_logged() -> TestResult {
    for kind in [ResponseKind::Pages, ResponseKind::Snapshot] {
        let (own, foreign) = (found_ledger("current", 3)?, found_ledger("earlier", 3)?);
        let message = deliver_foreign_responses(own, foreign, kind, |_| {})?.unwrap_err();
        assert!(message.contains(FORK_MESSAGE), "{message}");
    }
    Ok(())
}

/// A correct peer sends the same if the node's history has grown since its request.
#[test]
fn a_page_or_snapshot_for_a_shorter_history_is_ignored_without_blame() -> TestResult {
    for kind in [ResponseKind::Pages, ResponseKind::Snapshot] {
        let (own, foreign) = (found_ledger("current", 3)?, found_ledger("earlier", 1)?);
        assert_eq!(deliver_foreign_responses(own, foreign, kind, |_| {})?, Ok(0));
    }
    Ok(())
}

#[test]
fn a_snapshot_that_proves_only_the_empty_prefix_is_ignored() -> TestResult {
    let (own, foreign) = (found_ledger("current", 3)?, found_ledger("earlier", 3)?);
    let edit: fn(&mut SyncResponse) = |response| {
        let root = Frontier::default().compute_root();
        response.snapshot.as_mut().unwrap().prefix =
            HistoryPrefix { size: 0, root, consistency_proof: vec![] };
    };
    assert_eq!(deliver_foreign_responses(own, foreign, ResponseKind::Snapshot, edit)?, Ok(0));
    Ok(())
}

/// One liar could otherwise stop every node that starts.
#[test]
fn a_snapshot_with_an_unproven_prefix_does_not_stop_the_node() -> TestResult {
    let (own, foreign) = (found_ledger("current", 3)?, found_ledger("current", 3)?);
    let edit: fn(&mut SyncResponse) = |response| response.snapshot.as_mut().unwrap().prefix.root.0[0] ^= 1;
    let invalid_count = deliver_foreign_responses(own, foreign, ResponseKind::Snapshot, edit)?;
    assert!(matches!(invalid_count, Ok(1..)), "{invalid_count:?}");
    Ok(())
}

/// The histories have the same entries, but an empty block has moved the own ledger time past the next foreign entry.
#[test]
fn a_page_that_executes_differently_is_not_logged() -> TestResult {
    let (mut own, mut foreign) = (found_ledger("shared", 3)?, found_ledger("shared", 3)?);
    own.skip_time(60_000);
    own.crash_node(NODE);
    own.start_node(NODE)?;
    own.settle()?;
    // Restarts raise the foreign view above the own one.
    for _ in 0..3 {
        foreign.crash_node(1);
        foreign.start_node(1)?;
        foreign.settle()?;
    }
    let message = deliver_foreign_responses(own, foreign, ResponseKind::Pages, |_| {})?.unwrap_err();
    assert!(message.contains("execute differently"), "{message}");
    Ok(())
}

/// Returns a cluster whose `nodes` lack the first 9 entries, the rule that keeps those from them, and
/// backups of `NODE` with 3 entries and with all.
fn create_gaps(nodes: &[NodeIndex]) -> Result<(Cluster, RuleId, [DiskFault; 2]), Violation> {
    let mut cluster = found_checkpointed_ledger("current")?;
    let short_backup = DiskFault::Old(cluster.copy_disk(NODE));
    commit_batches(&mut cluster, "old", 7)?;
    cluster.skip_time(8 * DAY_MS);
    commit_batches(&mut cluster, "recent", 2)?;
    cluster.settle()?;
    let full_backup = DiskFault::Old(cluster.copy_disk(NODE));
    let rule = cluster.add_rule(
        RuleAction::Drop,
        |envelope| matches!(&envelope.message, Message::EntryRequest(request) if request.size < 10),
    );
    for &node in nodes {
        cluster.break_disk(node, DiskFault::Empty);
        cluster.start_node(node)?;
        wait_for_vote(&mut cluster, node)?;
        assert_eq!(cluster.get_status(node).missing_entry_count, 9);
    }
    Ok((cluster, rule, [short_backup, full_backup]))
}

fn wait_for_vote(cluster: &mut Cluster, node: NodeIndex) -> TestResult {
    cluster.wait_until("the node votes", |cluster| {
        let status = cluster.get_status(node);
        status.phase == NodePhase::Voting && status.data_loss_id.is_none()
    })
}

#[test]
fn a_backup_that_ends_in_every_voters_gap_keeps_its_entries_and_needs_f_plus_1_voters() -> TestResult {
    let (mut cluster, rule, [short_backup, full_backup]) = create_gaps(&[1, 2, 3])?;
    let silence = cluster.add_rule(RuleAction::Drop, |envelope| {
        envelope.sender != 1 && matches!(envelope.message, Message::SyncResponse(_))
    });
    cluster.break_disk(NODE, short_backup);
    cluster.start_node(NODE)?;
    cluster.run_for(5 * SECOND_US)?;
    assert_eq!(cluster.get_status(NODE).ledger_size, 3);
    cluster.remove_rule(silence);
    wait_for_vote(&mut cluster, NODE)?;
    assert_eq!(cluster.get_status(NODE).missing_entry_count, 9 - 3);
    cluster.remove_rule(rule);
    cluster.break_disk(NODE, full_backup);
    cluster.start_node(NODE)?;
    cluster.settle()
}

#[test]
fn a_foreign_backup_that_ends_in_a_gap_is_never_joined_to_the_history() -> TestResult {
    let (mut cluster, rule, _) = create_gaps(&[2, 3])?;
    cluster.add_rule(RuleAction::Drop, |envelope| {
        envelope.sender == 1 && matches!(envelope.message, Message::SyncResponse(_))
    });
    cluster.declare_faulty(NODE);
    cluster.break_disk(NODE, DiskFault::Old(found_checkpointed_ledger("earlier")?.copy_disk(NODE)));
    cluster.start_node(NODE)?;
    wait_for_vote(&mut cluster, NODE)?;
    assert_eq!(cluster.get_status(NODE).missing_entry_count, 9 - 3);
    cluster.remove_rule(rule);
    let violation = cluster.run_for(5 * SECOND_US).unwrap_err();
    assert!(violation.message.contains(FORK_MESSAGE), "{violation}");
    Ok(())
}
