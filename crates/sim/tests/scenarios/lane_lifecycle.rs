//! Lanes across view changes, restarts, halts and epochs.

use std::{cell::Cell, rc::Rc};

use meridel_replica::Message;
use meridel_sim::{
    Cluster, ClusterConfig, MILLISECOND_US, MessageGroup, NodeIndex, OperationId, RuleAction, SECOND_US,
    Violation, get_bank, get_secrets,
};
use meridel_types::{ErrorCode, KeyRole, MotionAction, ProvenKey, encode};

use crate::{forgery::*, support::*};

/// Adds up the bytes of batches that are sent to any of `recipients`, on any path.
fn sum_payload_bytes(cluster: &mut Cluster, recipients: Vec<NodeIndex>) -> Rc<Cell<usize>> {
    cluster.sum_messages(move |envelope| match &envelope.message {
        _ if !recipients.contains(&envelope.recipient) => 0,
        Message::LaneData(data) => data.bytes.len(),
        Message::Chunks(chunks) => chunks.bytes.len(),
        Message::Cut(cut) => cut.proposal.payload.items.iter().map(|item| encode(item).len()).sum(),
        Message::Proposal(_)
        | Message::Handoff { .. }
        | Message::Forward { .. }
        | Message::PullResponse(_) => envelope.message.compute_encoded_length(),
        _ => 0,
    })
}

/// Submits a small and a large batch.
fn submit_both_classes(cluster: &mut Cluster, node: NodeIndex) -> [OperationId; 2] {
    [10, 100].map(|count| {
        cluster.submit_item(node, build_padding_batch(cluster, node, &format!("b{count}"), count))
    })
}

#[test]
fn a_view_change_resends_no_payload() -> TestResult {
    // The old leader has proposed nothing, or its blocks have no certificate.
    for kinds in [&[MessageGroup::Proposal], &[MessageGroup::PrepareVote]] {
        let mut cluster = start_cluster(7, 2)?;
        let (leader, followers) = (cluster.get_leader(), cluster.list_followers());
        let byte_count = sum_payload_bytes(&mut cluster, followers.clone());
        let rule = cluster.block_groups(RuleAction::Drop, kinds, &Vec::from_iter(0..7));
        let operations =
            Vec::from_iter(followers.iter().flat_map(|&node| submit_both_classes(&mut cluster, node)));
        cluster.run_for(15 * MILLISECOND_US)?;
        assert!(byte_count.take() > 6 * 5 * 18_000 && cluster.get_ledger_size() == 0);
        cluster.crash_node(leader);
        cluster.take_rule(rule);
        cluster.wait_for_receipts(&operations, SECOND_US)?;
        assert_eq!(byte_count.get(), 0, "{kinds:?}");
    }
    Ok(())
}

#[test]
fn a_restarted_owner_starts_a_lane_that_voters_take_at_once() -> TestResult {
    let mut cluster = start_cluster(4, 1)?;
    let (leader, owner) = (cluster.get_leader(), cluster.list_followers()[0]);
    cluster.commit_batch(owner, "before")?;
    // The followers keep batches of the old lane that the leader has never seen.
    let rule = cluster.block_groups(RuleAction::Drop, &[MessageGroup::Forward], &[leader]);
    let operations = submit_both_classes(&mut cluster, owner);
    cluster.run_for(10 * MILLISECOND_US)?;
    cluster.crash_node(owner);
    cluster.take_rule(rule);
    cluster.start_node(owner)?;
    cluster.settle()?;
    operations.into_iter().for_each(|operation| _ = cluster.get_receipt(operation));
    let detour_count = cluster.count_messages(|envelope| {
        matches!(
            envelope.message,
            Message::Handoff { .. } | Message::Forward { .. } | Message::PullRequest(_)
        )
    });
    let operation = cluster.submit_batch(owner, "after");
    cluster.wait_for_receipts(&[operation], 20 * MILLISECOND_US)?;
    assert_eq!(
        (cluster.get_ledger_size(), detour_count.get(), cluster.sum_counter("throttled_peers")),
        (4, 0, 0)
    );
    Ok(())
}

#[test]
fn a_restarted_voter_acknowledges_lanes_that_began_before_its_start() -> TestResult {
    let mut cluster = start_cluster(4, 1)?;
    cluster.set_load(Some(2 * MILLISECOND_US));
    cluster.run_for(100 * MILLISECOND_US)?;
    cluster.crash_node(0);
    cluster.run_for(100 * MILLISECOND_US)?;
    cluster.start_node(0)?;
    cluster.wait_for_catch_up()?;
    // Now every quorum needs the restarted voter, and a large batch needs a quorum's acknowledgments.
    let followers = Vec::from_iter(cluster.list_followers().into_iter().filter(|node| *node != 0));
    cluster.crash_node(followers[0]);
    cluster.run_for(100 * MILLISECOND_US)?;
    let pull_count = cluster.count_messages(|envelope| matches!(envelope.message, Message::PullRequest(_)));
    let operations = submit_both_classes(&mut cluster, followers[1]);
    cluster.wait_for_receipts(&operations, 30 * MILLISECOND_US)?;
    assert_eq!(pull_count.get(), 0);
    Ok(())
}

fn check_power_loss_at_receipt(mut cluster: Cluster) -> TestResult {
    let origin = cluster.list_followers()[0];
    let operations = submit_both_classes(&mut cluster, origin);
    while operations.iter().any(|&operation| cluster.find_response(operation).is_none()) {
        assert!(cluster.get_wait_us(operations[1]) < SECOND_US);
        cluster.run_for(10)?;
    }
    (0..4).for_each(|node| cluster.crash_node(node));
    (0..4).filter(|node| *node != origin).try_for_each(|node| cluster.start_node(node))?;
    cluster.settle()?;
    assert!(cluster.list_correct_statuses().iter().map(|status| status.ledger_size).eq([2; 3]));
    Ok(())
}

#[test]
fn a_receipt_outlives_the_lanes_of_every_node() -> TestResult {
    check_power_loss_at_receipt(start_cluster(4, 1)?)?;
    // These syncs take longer than the votes.
    for seed in 0..4 {
        let config = ClusterConfig { max_sync_latency_us: 50 * MILLISECOND_US, ..build_config(4, 1) };
        let mut cluster = Cluster::new(config, seed);
        cluster.start_and_settle()?;
        check_power_loss_at_receipt(cluster)?;
    }
    Ok(())
}

#[test]
fn no_lane_advances_in_a_halt_and_its_batches_commit_after_it() -> TestResult {
    let mut cluster = start_cluster(4, 1)?;
    let (leader, followers) = (cluster.get_leader(), cluster.list_followers());
    let (view, bank) = (cluster.get_status(0).view, get_bank(followers[2]));
    // These are in a lane when the halt begins.
    let rule = cluster.block_groups(RuleAction::Hold, &[MessageGroup::Forward], &[leader]);
    let early = submit_both_classes(&mut cluster, followers[0]);
    let motion = cluster.submit_motion(leader, MotionAction::Exclude { bank });
    cluster.wait_for_receipts(&[motion], SECOND_US)?;
    cluster.remove_rule(rule);
    cluster.run_for(50 * MILLISECOND_US)?;

    let byte_count = sum_payload_bytes(&mut cluster, Vec::from_iter(0..4));
    let rank = cluster.get_status(leader).committed_rank;
    let late = submit_both_classes(&mut cluster, followers[1]);
    cluster.run_for(3 * SECOND_US)?;
    let status = cluster.get_status(leader);
    assert_eq!((byte_count.get(), status.committed_rank, status.view), (0, rank, view));

    let motion = cluster.submit_motion(leader, MotionAction::WithdrawExclusion { bank });
    cluster.wait_for_receipts(&[motion], SECOND_US)?;
    cluster.run_for(50 * MILLISECOND_US)?;
    early.into_iter().chain(late).for_each(|operation| _ = cluster.get_receipt(operation));
    Ok(())
}

#[test]
fn batches_in_the_lanes_of_a_closed_epoch_are_placed_again_at_once() -> TestResult {
    let mut cluster = start_cluster(5, 1)?;
    let (leader, followers) = (cluster.get_leader(), cluster.list_followers());
    let rule = cluster.add_rule(
        RuleAction::Hold,
        |envelope| matches!(&envelope.message, Message::LaneData(data) if data.epoch == 0),
    );
    // The second origin loses its vote, and with it its lane.
    let operations = [0, 1].map(|index| submit_both_classes(&mut cluster, followers[index]));
    cluster.submit_proof(leader, followers[1]);
    cluster.wait_for_receipts(operations.as_flattened(), 100 * MILLISECOND_US)?;
    cluster.remove_rule(rule);
    cluster.run_for(100 * MILLISECOND_US)?;
    assert!(
        operations.as_flattened().iter().all(|&operation| cluster.get_receipt(operation).entry.epoch == 1)
    );
    assert_eq!((cluster.get_ledger_size(), cluster.sum_counter("skipped_batches")), (5, 0));
    Ok(())
}

/// Returns once every voter holds two batches of `origin` behind the uncommitted closing block of `action`.
/// The commit votes then leave, and the result counts the bytes of batches that are sent again.
fn close_epoch_behind_batches(
    cluster: &mut Cluster,
    origin: NodeIndex,
    action: MotionAction,
) -> Result<([OperationId; 2], Rc<Cell<usize>>), Violation> {
    let nodes = Vec::from_iter(0..cluster.config.voter_count);
    let rule = cluster.block_groups(RuleAction::Hold, &[MessageGroup::CommitVote], &nodes);
    cluster.submit_motion(cluster.get_leader(), action);
    cluster.run_for(10 * MILLISECOND_US)?;
    let byte_count = sum_payload_bytes(cluster, nodes.iter().copied().filter(|node| *node != 0).collect());
    let operations = [10, 100].map(|count| {
        cluster.submit_once(origin, build_padding_batch(cluster, origin, &format!("b{count}"), count))
    });
    cluster.run_for(30 * MILLISECOND_US)?;
    assert!(byte_count.take() > (nodes.len() - 2) * 18_000 && cluster.get_ledger_size() == 0);
    cluster.remove_rule(rule);
    Ok((operations, byte_count))
}

#[test]
fn lanes_outlast_an_exclusion_that_shifts_their_indexes() -> TestResult {
    for (seed, origin) in [(0, 1), (1, 4), (2, 7)] {
        let mut cluster = Cluster::new(build_config(8, 2), seed);
        cluster.start_and_settle()?;
        let (operations, byte_count) =
            close_epoch_behind_batches(&mut cluster, origin, MotionAction::Exclude { bank: get_bank(0) })?;
        cluster.wait_for_receipts(&operations, 60 * MILLISECOND_US)?;
        assert!(operations.iter().all(|&operation| cluster.get_receipt(operation).entry.epoch == 1));
        assert_eq!((byte_count.get(), cluster.sum_counter("continued_lanes")), (0, 7), "origin {origin}");
    }
    Ok(())
}

#[test]
fn no_lane_outlasts_a_replaced_payment_key() -> TestResult {
    const DEBTOR: NodeIndex = 1;
    // The replaced key is that of the held batches, or another bank's.
    for (seed, replaced) in [(0, DEBTOR), (1, DEBTOR), (2, 3)] {
        let mut cluster = Cluster::new(build_config(4, 1), seed);
        cluster.start_and_settle()?;
        let (bank, role) = (get_bank(replaced), KeyRole::Payment);
        let key = ProvenKey::new(
            bank,
            role,
            &get_secrets(replaced, 1, cluster.config.signature_scheme).payment_key,
        );
        let (operations, _) =
            close_epoch_behind_batches(&mut cluster, DEBTOR, MotionAction::ReplaceKey { bank, role, key })?;
        cluster.run_for(SECOND_US)?;
        let expected = (replaced == DEBTOR).then_some(ErrorCode::Unavailable);
        assert_eq!(operations.map(|operation| cluster.find_error_code(operation)), [expected; 2]);
        assert_eq!(cluster.list_batch_ids().len(), if replaced == DEBTOR { 0 } else { 2 });
        assert_eq!((cluster.get_status(0).epoch, cluster.sum_counter("continued_lanes")), (1, 0));
    }
    Ok(())
}
