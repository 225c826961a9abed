//! Voters are removed while decisions are in flight.

use meridel_replica::Settings;
use meridel_sim::{
    Cluster, ClusterConfig, MILLISECOND_US, Mark, MessageGroup, Retry, RuleAction, SECOND_US, Trigger,
    get_bank,
};
use meridel_types::{
    MotionAction, SignatureScheme,
    api::{NodePhase, Request, Response},
};

use crate::support::*;

#[test]
fn batches_behind_the_closing_block_commit_once_in_the_next_epoch() -> TestResult {
    let mut cluster = start_cluster(5, 1)?;
    let (leader, offender) = (cluster.get_leader(), cluster.list_followers()[0]);
    let commit_rule = cluster.block_groups(RuleAction::Hold, COMMIT_MESSAGES, &[0, 1, 2, 3, 4]);

    let before = cluster.submit_batch(leader, "before");
    cluster.run_for(20 * MILLISECOND_US)?;
    cluster.submit_proof(leader, offender);
    cluster.run_for(20 * MILLISECOND_US)?;
    let after = cluster.submit_batch(offender, "after");
    cluster.run_for(20 * MILLISECOND_US)?;
    assert_eq!(cluster.get_status(offender).phase, NodePhase::Voting, "the accused votes until the commit");

    cluster.remove_rule(commit_rule);
    cluster.settle()?;
    let [before, after] = [before, after].map(|operation| cluster.get_receipt(operation));
    assert_eq!((before.entry.epoch, before.certificate.votes.signers.count()), (0, 4));
    assert_eq!((after.entry.epoch, after.certificate.votes.signers.count()), (1, 3));
    assert_eq!(cluster.get_status(offender).phase, NodePhase::Observing);
    Ok(())
}

#[test]
fn a_closing_block_without_a_certificate_changes_nothing() -> TestResult {
    let mut cluster = start_cluster(5, 1)?;
    let (leader, followers) = (cluster.get_leader(), cluster.list_followers());

    // Only the leader ever sees the proof and the closing block.
    cluster.isolate_nodes(&[leader]);
    let proof = cluster.build_proof(followers[0]);
    let request = meridel_types::api::Request::Submit(meridel_types::Item::Proof(Box::new(proof)));
    cluster.send_request(leader, request, meridel_sim::Retry::Never);
    assert_eq!(cluster.run_until_trigger(Trigger::ClosingProposal, SECOND_US)?, Some(leader));
    assert_eq!(cluster.get_status(leader).epoch, 0);

    // The other four need the vote of the accused, and get it.
    let receipt = cluster.commit_batch(followers[1], "batch")?;
    assert_eq!((receipt.position, receipt.entry.epoch), (0, 0));
    Ok(())
}

#[test]
fn the_next_leader_completes_a_prepared_boundary() -> TestResult {
    [SignatureScheme::Ed25519, SignatureScheme::Bls12381].into_iter().try_for_each(complete_prepared_boundary)
}

fn complete_prepared_boundary(signature_scheme: SignatureScheme) -> TestResult {
    let mut cluster = Cluster::new(ClusterConfig { signature_scheme, ..build_config(5, 1) }, 1);
    cluster.start_and_settle()?;
    let (leader, followers) = (cluster.get_leader(), cluster.list_followers());
    let commit_rule = cluster.block_groups(RuleAction::Drop, COMMIT_MESSAGES, &[0, 1, 2, 3, 4]);
    cluster.submit_proof(followers[1], followers[0]);
    assert!(cluster.run_until_trigger(Trigger::ClosingCommitVote, SECOND_US)?.is_some());
    cluster.run_for(10 * MILLISECOND_US)?;

    // The next leader has a batch waiting, but may add only an empty block to the closing block.
    let batch = cluster.submit_batch(followers[1], "waiting");
    cluster.crash_node(leader);
    assert!(cluster.run_until_trigger(Trigger::ClosingProposal, SECOND_US)?.is_some());
    cluster.remove_rule(commit_rule);
    cluster.settle()?;

    assert!(cluster.checker.coverage.get_count(Mark::DescendantOfClosingBlock) > 0);
    assert_eq!(cluster.get_receipt(batch).entry.epoch, 1);
    Ok(())
}

#[test]
fn two_epoch_certificates_lead_to_the_same_epoch() -> TestResult {
    let mut cluster = start_cluster(5, 1)?;
    let (leader, followers) = (cluster.get_leader(), cluster.list_followers());

    // Only the leader learns that the closing block has committed, and is then cut off.
    let commit_rule = cluster.block_groups(RuleAction::Drop, COMMIT_MESSAGES, &followers);
    cluster.submit_proof(leader, followers[0]);
    assert_eq!(cluster.run_until_trigger(Trigger::NewEpoch, SECOND_US)?, Some(leader));
    let isolation = cluster.isolate_nodes(&[leader]);

    // The others commit the same state in a later view.
    assert!(cluster.run_until_trigger(Trigger::ClosingProposal, 5 * SECOND_US)?.is_some());
    cluster.remove_rule(commit_rule);
    cluster
        .wait_until("the others close the epoch", |cluster| cluster.get_status(followers[1]).epoch == 1)?;
    assert!(cluster.checker.coverage.get_count(Mark::SeveralEpochCertificates) > 0);

    // The new quorum of three needs a node of each certificate.
    cluster.remove_rule(isolation);
    cluster.crash_node(followers[1]);
    assert_eq!(cluster.commit_batch(leader, "batch")?.entry.epoch, 1);
    Ok(())
}

#[test]
fn the_accused_leader_is_excluded() -> TestResult {
    let mut cluster = start_cluster(5, 1)?;
    let (leader, follower) = (cluster.get_leader(), cluster.list_followers()[0]);
    cluster.submit_proof(follower, leader);
    cluster.settle()?;
    assert!(!cluster.is_voter(leader));
    assert_eq!(cluster.commit_batch(leader, "still a member")?.entry.epoch, 1);
    Ok(())
}

#[test]
fn a_storm_of_eight_flags_excludes_exactly_the_guilty() -> TestResult {
    let settings = Settings { window: Some(8), ..Settings::default() };
    let config = ClusterConfig { settings, is_encoding_checked: false, ..ClusterConfig::new(31, 7) };
    let mut cluster = Cluster::new(config, 1);
    cluster.start_and_settle()?;
    let (first_leader, followers) = (cluster.get_leader(), cluster.list_followers());
    let (entry_node, guilty) = (followers[29], &followers[..8]);

    // 300 batches wait in uncommitted blocks.
    let commit_rule =
        cluster.block_groups(RuleAction::Hold, &[MessageGroup::CommitVote], &Vec::from_iter(0..31));
    let batches: Vec<_> =
        (0..300).map(|index| cluster.submit_batch(entry_node, &format!("b{index}"))).collect();
    cluster.wait_until("the batches are proposed", |cluster| {
        cluster.get_status(entry_node).uncommitted_batch_count == 300
    })?;

    // Each half of the flags coincides with the failure of a leader.
    guilty[..4].iter().for_each(|&offender| _ = cluster.submit_proof(entry_node, offender));
    cluster.crash_node(first_leader);
    assert!(cluster.run_until_trigger(Trigger::ClosingProposal, SECOND_US)?.is_some());
    assert_eq!(cluster.get_ledger_size(), 0);
    let second_leader = cluster.get_leader();
    guilty[4..].iter().for_each(|&offender| _ = cluster.submit_proof(entry_node, offender));
    cluster.crash_node(second_leader);
    cluster.remove_rule(commit_rule);
    cluster.settle()?;

    let status = cluster.get_status(entry_node);
    assert_eq!(status.excluded, guilty.iter().map(|&node| get_bank(node)).collect::<Vec<_>>());
    assert_eq!((status.voter_count, status.fault_bound, status.quorum), (23, 7, 16));
    assert_eq!(cluster.get_ledger_size(), batches.len() + guilty.len());
    Ok(())
}

#[test]
fn a_registered_observer_catches_up_before_it_is_admitted() -> TestResult {
    let mut cluster = start_cluster(4, 1)?;
    cluster.commit_batch(0, "before")?;
    cluster.start_node(4)?;
    cluster.submit_motion(0, MotionAction::Register { member: cluster.build_member(4) });
    cluster.settle()?;
    assert_eq!(cluster.get_status(4).phase, NodePhase::Observing);

    cluster.submit_motion(0, MotionAction::Admit { member: cluster.build_member(4) });
    cluster.settle()?;
    cluster.crash_node(1);
    assert!(cluster.commit_batch(0, "after")?.certificate.votes.signers.contains(4));
    Ok(())
}

#[test]
fn a_node_proves_its_members_after_a_restart_from_a_checkpoint_at_the_boundary() -> TestResult {
    let mut cluster = Cluster::new(ClusterConfig { checkpoint_record_count: 1, ..build_config(5, 1) }, 1);
    cluster.start_and_settle()?;
    cluster.block_groups(RuleAction::Drop, COMMIT_MESSAGES, &[1, 2, 3, 4]);
    cluster.submit_proof(0, 4);
    cluster.wait_until("node 0 has closed the epoch", |cluster| cluster.get_status(0).epoch == 1)?;
    (1..5).for_each(|node| cluster.crash_node(node));
    cluster.run_for(SECOND_US)?;
    cluster.crash_node(0);
    cluster.start_node(0)?;
    let operation = cluster.send_request(0, Request::GetMemberProof, Retry::Never);
    cluster.wait_until("the node responds", |cluster| cluster.find_response(operation).is_some())?;
    let response = cluster.find_response(operation);
    let Some(Response::MemberProof(proof)) = response else { panic!("{response:?} is no member proof") };
    assert!(proof.verify_members().is_ok() && proof.certificate.header.ledger.is_closing());
    Ok(())
}

/// The manual has a bank delete its old voting key after such a read. See journal/bugs/voting-key-deleted-early.md.
#[test]
fn a_read_after_the_receipt_of_a_motion_makes_its_epoch_durable_at_a_quorum() -> TestResult {
    for seed in 0..10 {
        let mut cluster = Cluster::new(build_config(4, 1), seed);
        cluster.start_and_settle()?;
        cluster.crash_node(3);
        let voting_key = cluster.find_next_voting_key(0).expect("the bank has another key");
        let motion =
            cluster.submit_motion(0, MotionAction::ReplaceVotingKey { bank: get_bank(0), voting_key });
        cluster.wait_for_receipts(&[motion], SECOND_US)?;
        let read = cluster.read_accounts(0, 0, Retry::Never);
        cluster.wait_until("the read has a response", |cluster| cluster.find_response(read).is_some())?;
        assert!(matches!(cluster.find_response(read), Some(Response::Read(_))), "seed {seed}");
        (0..3).for_each(|node| cluster.crash_node(node));
        // Each node runs alone, so its epoch comes from its own disk.
        for node in 0..3 {
            cluster.start_node(node)?;
            cluster.run_for(100 * MILLISECOND_US)?;
            assert_eq!(cluster.get_status(node).epoch, 1, "node {node} with seed {seed}");
            cluster.crash_node(node);
        }
    }
    Ok(())
}
