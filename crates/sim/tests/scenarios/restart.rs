//! Restarts from current, old and empty disks.

use meridel_replica::{Message, Settings};
use meridel_sim::{
    Cluster, DiskFault, MILLISECOND_US, MessageGroup, NodeIndex, Retry, RuleAction, SECOND_US, Trigger,
    Violation, get_bank,
};
use meridel_types::{
    ErrorCode, MotionAction, RecoveryOrder, SignedRecoveryOrder,
    api::{NodePhase, Request, Response},
};

use crate::support::*;

#[test]
fn a_leader_restored_from_a_backup_does_not_propose_twice() -> TestResult {
    let mut cluster = start_cluster(4, 1)?;
    let (leader, follower) = (cluster.get_leader(), cluster.list_followers()[0]);
    let backup = cluster.copy_disk(leader);

    // The proposal gets no certificate, so no peer's answer mentions it.
    let vote_rule = cluster.block_groups(RuleAction::Drop, &[MessageGroup::PrepareVote], &[0, 1, 2, 3]);
    cluster.submit_batch(follower, "first");
    assert_eq!(cluster.run_until_trigger(Trigger::Proposal, SECOND_US)?, Some(leader));
    cluster.run_for(5 * MILLISECOND_US)?;
    cluster.break_disk(leader, DiskFault::Old(backup));
    cluster.start_node(leader)?;
    cluster.remove_rule(vote_rule);
    cluster.submit_batch(leader, "second");
    cluster.settle()?;
    assert_eq!((cluster.get_ledger_size(), cluster.get_epoch()), (2, 0));
    Ok(())
}

#[test]
fn a_voter_is_fenced_again_when_its_adopted_certificate_closes_the_epoch() -> TestResult {
    let mut config = build_config(4, 1);
    config.settings = Settings { window: Some(1), ..config.settings };
    let mut cluster = Cluster::new(config, 1);
    cluster.start_and_settle()?;
    let (a, others, [x, y]) = (cluster.get_leader(), cluster.list_followers(), [4, 5]);
    let backup = cluster.copy_disk(a);

    // One block turns the voters A B C D into A B X Y. A batch fills the window meanwhile.
    let window_rule = cluster.block_groups(RuleAction::Hold, &[MessageGroup::PrepareVote], &[0, 1, 2, 3]);
    cluster.submit_batch(a, "filler");
    cluster.run_for(10 * MILLISECOND_US)?;
    for (new, old) in [(x, others[1]), (y, others[2])] {
        cluster.start_node(new)?;
        cluster.submit_motion(a, MotionAction::Admit { member: cluster.build_member(new) });
        cluster.submit_motion(a, MotionAction::Exclude { bank: get_bank(old) });
    }
    cluster.run_for(10 * MILLISECOND_US)?;

    // Only A learns of the commit. It votes with X and Y, while B, C and D stay in epoch 0.
    let commit_rule = cluster.block_groups(RuleAction::Drop, COMMIT_MESSAGES, &others);
    cluster.remove_rule(window_rule);
    assert_eq!(cluster.run_until_trigger(Trigger::NewEpoch, SECOND_US)?, Some(a));
    let isolation = cluster.isolate_nodes(&others);
    assert_eq!(cluster.commit_batch(a, "with X and Y")?.entry.epoch, 1);
    assert_eq!((cluster.get_ledger_size(), cluster.get_status(others[0]).epoch), (6, 0));

    // A forgets epoch 1, and reaches it again through B, C and D, who know of no vote in it.
    cluster.break_disk(a, DiskFault::Old(backup));
    cluster.remove_rule(isolation);
    let isolation = cluster.isolate_nodes(&[x, y]);
    cluster.start_node(a)?;
    cluster.run_for(SECOND_US)?;
    cluster.remove_rule(commit_rule);
    cluster.wait_until("A is in epoch 1", |cluster| cluster.get_status(a).epoch == 1)?;
    cluster.submit_batch(a, "after the restore");
    cluster.run_for(SECOND_US)?;
    assert_ne!(cluster.get_status(a).phase, NodePhase::Voting);

    cluster.remove_rule(isolation);
    cluster.settle()?;
    assert_eq!(cluster.get_ledger_size(), 7);
    Ok(())
}

#[test]
fn a_receipt_survives_a_power_loss_of_every_node() -> TestResult {
    let mut cluster = start_cluster(4, 1)?;
    let (leader, followers) = (cluster.get_leader(), cluster.list_followers());
    let commit_rule = cluster.block_groups(RuleAction::Drop, COMMIT_MESSAGES, &followers);
    let saved = cluster.commit_batch(leader, "saved")?;
    (0..4).for_each(|node| cluster.crash_node(node));
    cluster.remove_rule(commit_rule);

    // The only node that knew of the commit stays down.
    followers.iter().try_for_each(|&node| cluster.start_node(node))?;
    assert_eq!(cluster.commit_batch(followers[0], "next")?.position, saved.position + 1);
    Ok(())
}

#[test]
fn nothing_commits_without_a_quorum_until_one_voter_returns() -> TestResult {
    let mut cluster = start_cluster(7, 2)?;
    (4..7).for_each(|node| cluster.crash_node(node));
    cluster.submit_batch(0, "waiting");
    cluster.run_for(30 * SECOND_US)?;
    assert_eq!(cluster.get_ledger_size(), 0);
    cluster.start_node(4)?;
    cluster.settle()?;
    assert_eq!(cluster.get_ledger_size(), 1);
    Ok(())
}

#[test]
fn a_recovery_order_resumes_progress_after_more_than_f_disks_are_lost() -> TestResult {
    let mut cluster = start_cluster(5, 1)?;
    cluster.commit_batch(0, "saved")?;
    for node in [3, 4] {
        cluster.break_disk(node, DiskFault::Empty);
        cluster.start_node(node)?;
    }
    let batch = cluster.submit_batch(0, "waiting");
    cluster.run_for(5 * SECOND_US)?;
    assert_eq!(cluster.get_ledger_size(), 1);

    let marks = [3, 4].map(|node| (get_bank(node), cluster.get_status(node).data_loss_id.unwrap()));
    let order = RecoveryOrder { chain_id: cluster.chain_id, epoch: 0, marks: marks.to_vec() };
    let signed = SignedRecoveryOrder { approvals: cluster.approve_digest(&order.compute_digest()), order };
    for node in [3, 4] {
        cluster.send_request(node, Request::ApplyRecoveryOrder(Box::new(signed.clone())), Retry::Never);
        cluster.run_for(20 * MILLISECOND_US)?;
        // Peers still show the node's lost signatures, which must not mark it again.
        cluster.crash_node(node);
        cluster.start_node(node)?;
        cluster.run_for(20 * MILLISECOND_US)?;
        assert_eq!(cluster.get_status(node).data_loss_id, None);
    }
    cluster.settle()?;
    assert_eq!(cluster.get_receipt(batch).position, 1);
    Ok(())
}

#[test]
fn a_recovery_order_is_confirmed_only_once_it_is_durable() -> TestResult {
    for seed in 0..8 {
        let mut cluster = Cluster::new(build_config(4, 1), seed);
        cluster.start_and_settle()?;
        cluster.commit_batch(0, "saved")?;
        replace_disks(&mut cluster, &[2, 3])?;
        let marks = vec![(get_bank(2), cluster.get_status(2).data_loss_id.unwrap())];
        let order = RecoveryOrder { chain_id: cluster.chain_id, epoch: 0, marks };
        let signed =
            SignedRecoveryOrder { approvals: cluster.approve_digest(&order.compute_digest()), order };
        cluster.checker.forget_commit_votes(2);
        let operation = cluster.send_request(2, Request::ApplyRecoveryOrder(Box::new(signed)), Retry::Never);
        for _ in 0..100_000 {
            if cluster.find_response(operation).is_none() {
                cluster.run_for(10)?;
            }
        }
        assert!(matches!(cluster.find_response(operation), Some(Response::NodeStatus(_))));
        cluster.crash_node(2);
        cluster.start_node(2)?;
        assert_eq!(cluster.get_status(2).data_loss_id, None, "seed {seed}");
    }
    Ok(())
}

/// Applies an order that names only `node`, and returns the code of its refusal.
fn apply_own_order(cluster: &mut Cluster, node: NodeIndex) -> Result<Option<ErrorCode>, Violation> {
    let marks = vec![(get_bank(node), cluster.get_status(node).data_loss_id.unwrap())];
    let order = RecoveryOrder { chain_id: cluster.chain_id, epoch: 0, marks };
    let signed = SignedRecoveryOrder { approvals: cluster.approve_digest(&order.compute_digest()), order };
    cluster.checker.forget_commit_votes(node);
    let operation = cluster.send_request(node, Request::ApplyRecoveryOrder(Box::new(signed)), Retry::Never);
    cluster.run_for(2 * SECOND_US)?;
    Ok(cluster.find_error_code(operation))
}

fn replace_disks(cluster: &mut Cluster, nodes: &[NodeIndex]) -> TestResult {
    nodes.iter().for_each(|&node| cluster.break_disk(node, DiskFault::Empty));
    nodes.iter().try_for_each(|&node| cluster.start_node(node))?;
    cluster.run_for(2 * SECOND_US)
}

#[test]
fn no_recovery_order_is_accepted_after_a_quorum_of_disks_is_lost() -> TestResult {
    let mut cluster = start_cluster(4, 1)?;
    cluster.commit_batch(0, "saved")?;
    replace_disks(&mut cluster, &[0, 1, 2])?;
    for node in 0..3 {
        assert_eq!(apply_own_order(&mut cluster, node)?, Some(ErrorCode::Unavailable));
    }
    Ok(())
}

#[test]
fn recovery_orders_are_accepted_until_their_sum_exceeds_the_bound() -> TestResult {
    let mut cluster = start_cluster(5, 1)?;
    cluster.commit_batch(0, "saved")?;
    replace_disks(&mut cluster, &[0, 1, 2])?;
    let rule = cluster.block_groups(RuleAction::Drop, &[MessageGroup::CommitVote], &[0, 1, 2, 3, 4]);
    for (node, expected) in [(0, None), (1, None), (2, Some(ErrorCode::InvalidMotion))] {
        assert_eq!(apply_own_order(&mut cluster, node)?, expected, "node {node}");
    }
    cluster.take_rule(rule);
    assert_eq!(cluster.commit_batch(3, "next")?.position, 1);
    cluster.settle()
}

/// Two orders are valid when they are applied. Then the last disk that knows the batch is lost.
#[test]
fn cleared_voters_set_no_fence_without_f_plus_1_intact_disks() -> TestResult {
    let mut cluster = start_cluster(4, 1)?;
    cluster.crash_node(3);
    cluster.commit_batch(0, "saved")?;
    let rule = cluster.add_rule(RuleAction::Drop, |envelope| match &envelope.message {
        Message::RecoveryAnswer(answer) => answer.is_loss_accepted,
        message => !matches!(message, Message::RecoveryRequest { .. }),
    });
    replace_disks(&mut cluster, &[0, 1])?;
    cluster.start_node(3)?;
    cluster.run_for(2 * SECOND_US)?;
    for node in 0..2 {
        assert_eq!(apply_own_order(&mut cluster, node)?, None);
    }
    (0..4).for_each(|node| cluster.crash_node(node));
    replace_disks(&mut cluster, &[2])?;
    cluster.take_rule(rule);
    [0, 1, 3].into_iter().try_for_each(|node| cluster.start_node(node))?;
    cluster.submit_batch(3, "for the same position");
    cluster.run_for(10 * SECOND_US)?;
    assert_eq!([0, 1, 2, 3].map(|node| cluster.get_status(node).phase), [NodePhase::Recovering; 4]);
    Ok(())
}

#[test]
fn a_restarted_node_without_a_quorum_serves_the_entries_that_it_holds_and_denies_none() -> TestResult {
    let mut cluster = start_cluster(4, 1)?;
    cluster.commit_batch(0, "first")?;
    // The sync before this block's commit vote covers the first commit.
    cluster.commit_batch(0, "second")?;
    cluster.settle()?;
    (0..4).for_each(|node| cluster.crash_node(node));
    cluster.start_node(0)?;
    let debtor = get_bank(0);
    for (request, is_served) in [
        (Request::GetReceipt { position: 0 }, true),
        (Request::GetHistory { position: 0, limit: 10 }, true),
        (Request::GetConsistencyProof { old_size: 0, new_size: 1 }, true),
        (Request::GetReceipt { position: 2 }, false),
        (Request::GetHistory { position: 2, limit: 10 }, false),
        (Request::GetConsistencyProof { old_size: 1, new_size: 3 }, false),
        (Request::FindReceipt { debtor, batch_id: "third".into() }, false),
    ] {
        let operation = cluster.send_request(0, request.clone(), Retry::Never);
        cluster.wait_until("the node responds", |cluster| cluster.find_response(operation).is_some())?;
        let expected = (!is_served).then_some(ErrorCode::Unavailable);
        assert_eq!(cluster.find_error_code(operation), expected, "{request:?}");
    }
    Ok(())
}

/// A checkpoint whose commit closes the epoch has its records in this order.
#[test]
fn a_replay_skips_the_blocks_and_certificates_of_a_closed_epoch() -> TestResult {
    let mut cluster = create_cluster(5, 1);
    cluster.set_checkpoints_ignored(0, true);
    cluster.start_and_settle()?;
    cluster.commit_batch(0, "first")?;
    let old_records = cluster.edit_log(0, |records| records.clone());
    cluster.exclude_members(&[4])?;
    cluster.commit_batch(0, "second")?;
    cluster.crash_node(0);
    cluster.edit_log(0, |records| records.extend(old_records));
    cluster.start_node(0)?;
    cluster.commit_batch(0, "third")?;
    cluster.settle()
}

/// Runs for `duration_us`, and submits a motion that closes the epoch every 50 ms.
fn run_with_epoch_changes(cluster: &mut Cluster, node: NodeIndex, duration_us: u64) -> TestResult {
    for _ in 0..duration_us / (50 * MILLISECOND_US) {
        let addresses = cluster.build_member(node).addresses;
        cluster.submit_motion(node, MotionAction::ChangeAddresses { bank: get_bank(node), addresses });
        cluster.run_for(50 * MILLISECOND_US)?;
    }
    Ok(())
}

#[test]
fn a_voter_recovers_although_epochs_change_twenty_times_a_second() -> TestResult {
    const NODE: NodeIndex = 6;
    let mut cluster = start_cluster(7, 2)?;
    let add_request_rule = |cluster: &mut Cluster, peer| {
        cluster.add_rule(RuleAction::Drop, move |envelope| {
            envelope.recipient == peer && matches!(envelope.message, Message::RecoveryRequest { .. })
        })
    };
    let request_rules = Vec::from_iter((0..NODE).map(|peer| add_request_rule(&mut cluster, peer)));
    let answer_rule =
        cluster.add_rule(RuleAction::Drop, |envelope| matches!(envelope.message, Message::RecoveryAnswer(_)));
    cluster.crash_node(NODE);
    cluster.start_node(NODE)?;
    run_with_epoch_changes(&mut cluster, 0, SECOND_US)?;
    // Each peer gets its first request at another time, so their limits on witnesses end at different times.
    for rule in request_rules {
        cluster.remove_rule(rule);
        run_with_epoch_changes(&mut cluster, 0, 100 * MILLISECOND_US)?;
    }
    run_with_epoch_changes(&mut cluster, 0, SECOND_US)?;
    cluster.remove_rule(answer_rule);
    let epoch = cluster.get_epoch();
    run_with_epoch_changes(&mut cluster, 0, 3 * SECOND_US)?;
    assert!(cluster.get_epoch() >= epoch + 30, "only {} epochs have closed", cluster.get_epoch() - epoch);
    assert_eq!(cluster.get_counter(NODE, "fences") + cluster.get_counter(NODE, "fences_on_closing_state"), 1);
    cluster.settle()
}
