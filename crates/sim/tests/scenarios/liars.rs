//! Each faulty voter against correct replicas.

use std::sync::Arc;

use meridel_adversary::Behavior;
use meridel_ledger::{BatchRecords, Execution, Ledger};
use meridel_replica::{Cut, Message, Proposal, VoteRouting};
use meridel_sim::{
    Cluster, Envelope, LinkFaults, MILLISECOND_US, Mark, MessageGroup, NodeIndex, Retry, RuleAction,
    SECOND_US, Trigger, Violation, get_bank,
};
use meridel_types::{Batch, Item, SignedBatch, StatementKind};

use crate::{forgery::complete_proposal, support::*};

/// Starts five voters, of which the first leader is faulty. Equal seeds elect equal leaders.
fn start_with_faulty_leader(
    build_behavior: impl FnOnce(NodeIndex) -> Behavior,
) -> Result<(Cluster, NodeIndex, NodeIndex), Violation> {
    let leader = start_cluster(5, 1)?.get_leader();
    let follower = (leader + 2) % 5;
    let mut cluster = create_cluster(5, 1);
    cluster.set_behavior(leader, build_behavior(follower));
    cluster.start_and_settle()?;
    Ok((cluster, leader, follower))
}

#[test]
fn the_monitor_convicts_an_equivocating_leader_and_a_double_voter() -> TestResult {
    for behavior in ["equivocating-leader", "double-voter", "double-voter+silent-once-flagged"] {
        let (mut cluster, liar, follower) = start_with_faulty_leader(|_| behavior.parse().unwrap())?;
        cluster.commit_batch(follower, "batch")?;
        cluster.wait_until(&format!("the {behavior} is excluded"), |cluster| !cluster.is_voter(liar))?;
        cluster.settle()?;
    }
    Ok(())
}

#[test]
fn a_censoring_leader_is_replaced() -> TestResult {
    let (mut cluster, liar, target) =
        start_with_faulty_leader(|target| Behavior::CensorBank(get_bank(target)))?;
    assert_eq!(cluster.get_leader(), liar);
    cluster.commit_batch(target, "censored")?;
    assert_ne!(cluster.get_leader(), liar);
    Ok(())
}

#[test]
fn a_leader_that_omits_proofs_cannot_prevent_an_exclusion() -> TestResult {
    for is_self_accused in [false, true] {
        let (mut cluster, liar, follower) = start_with_faulty_leader(|_| Behavior::CensorProofs)?;
        assert_eq!(cluster.get_leader(), liar);
        let offender = if is_self_accused { liar } else { (liar + 1) % 5 };
        cluster.submit_proof(follower, offender);
        cluster.settle()?;
        assert!(!cluster.is_voter(offender));
    }
    Ok(())
}

#[test]
fn a_node_that_gets_no_proposal_still_answers_reads() -> TestResult {
    let mut cluster = start_cluster(4, 1)?;
    let target = cluster.list_followers()[0];
    cluster.block_groups(RuleAction::Drop, &[MessageGroup::Proposal], &[target]);
    cluster.read_accounts(target, target, Retry::SameNode);
    cluster.wait_for_responses()
}

#[test]
fn a_correctly_executed_batch_with_a_forged_signature_gets_no_vote() -> TestResult {
    check_forged_batch(|proposal| Message::Proposal(proposal.into()))?;
    check_forged_batch(|proposal| Message::Cut(Cut { proposal, ranges: Vec::new(), credit_bytes: 0 }.into()))
}

fn check_forged_batch(build_message: fn(Proposal) -> Message) -> TestResult {
    let mut cluster = start_cluster(4, 1)?;
    let (leader, followers) = (cluster.get_leader(), cluster.list_followers());
    cluster.declare_faulty(leader);
    let rule = cluster.block_groups(RuleAction::Hold, &[MessageGroup::Proposal], &followers);
    let item = cluster.sign_batch(cluster.build_batch(followers[0], "real", 1));
    cluster.submit_item(followers[0], item.clone());
    assert_eq!(cluster.run_until_trigger(Trigger::Proposal, SECOND_US)?, Some(leader));
    cluster.isolate_nodes(&[leader]);

    // The leader extends the batch's expiry. One follower has verified the real batch before.
    let mut proposal = complete_proposal(&cluster.take_rule(rule).remove(0).message, item);
    let Proposal { header, signature, payload, .. } = &mut proposal;
    let Item::Batch(real) = &payload.items[0] else { unreachable!() };
    let forged = Batch { expires_at_ms: u64::MAX, ..(**real).clone() };
    payload.items[0] = Item::Batch(SignedBatch::new(forged, *real.get_signature()));
    let mut execution = Execution::new(&Ledger::new(Arc::clone(&cluster.genesis)).unwrap());
    execution.advance_time(header.ledger.time_ms);
    assert_eq!(execution.apply_item(&payload.items[0], &BatchRecords::default()), Ok(Ok(())));
    (header.ledger, header.payload_hash) =
        (execution.finish().ledger.compute_commitment(), payload.compute_hash());
    *signature = cluster
        .sign_statement(leader, header.build_statement(cluster.chain_id, StatementKind::Proposal))
        .signature;

    for &recipient in &followers {
        cluster.inject_message(Envelope {
            sender: leader,
            recipient,
            message: build_message(proposal.clone()),
        });
    }
    cluster.settle()?;
    assert!(followers.iter().all(|&node| cluster.get_status(node).counters["invalid_blocks"] == 1));
    Ok(())
}

#[test]
fn blocks_reach_a_quorum_past_relays_that_drop_them() -> TestResult {
    let mut config = meridel_sim::ClusterConfig::new(13, 4);
    (config.settings.vote_routing, config.settings.relay_count) = (Some(VoteRouting::Relays), Some(2));
    let mut cluster = Cluster::new(config, 1);
    [0, 1, 7, 8].into_iter().for_each(|node| cluster.set_behavior(node, Behavior::RelayDropper));
    cluster.start_and_settle()?;
    (0..10).try_for_each(|index| cluster.commit_batch(12, &format!("b{index}")).map(drop))?;
    assert!(cluster.get_status(cluster.get_leader()).counters.contains_key("failed_relays"));
    Ok(())
}

#[test]
fn ten_consecutive_censoring_leaders_delay_a_batch_by_seconds_only() -> TestResult {
    let config =
        meridel_sim::ClusterConfig { is_encoding_checked: false, ..meridel_sim::ClusterConfig::new(31, 10) };
    let mut cluster = Cluster::new(config, 1);
    let liars = 2..12;
    liars.clone().for_each(|node| cluster.set_behavior(node, Behavior::CensorBank(get_bank(0))));
    cluster.start_and_settle()?;
    assert_eq!(cluster.get_leader(), liars.start);
    cluster.commit_batch(0, "censored")?;
    // A complaint may also cover the following leaders, if they are suspected.
    assert!((liars.end..liars.end + liars.len()).contains(&cluster.get_leader()));
    // The first correct leader that proposes keeps the lead.
    let has_proposed = |&node: &usize| cluster.get_status(node).counters.contains_key("proposed_blocks");
    assert_eq!(Vec::from_iter((liars.end..31).filter(has_proposed)), [cluster.get_leader()]);
    Ok(())
}

#[test]
fn a_leader_that_ignores_one_node_cannot_throttle_it() -> TestResult {
    let mut cluster = start_cluster(4, 1)?;
    let (leader, target) = (cluster.get_leader(), cluster.list_followers()[0]);
    cluster.add_rule(RuleAction::Drop, move |envelope| {
        (envelope.sender, envelope.recipient) == (target, leader)
    });
    (0..200).for_each(|index| _ = cluster.submit_batch(target, &format!("b{index}")));
    cluster.wait_for_responses()
}

#[test]
fn a_slow_leader_is_replaced() -> TestResult {
    let (mut cluster, liar, follower) =
        start_with_faulty_leader(|_| Behavior::SlowLeader { delay_ms: 2_000 })?;
    let start_us = cluster.get_time_us();
    cluster.commit_batch(follower, "batch")?;
    assert!(cluster.get_time_us() - start_us < SECOND_US);
    assert_ne!(cluster.get_leader(), liar);
    Ok(())
}

#[test]
fn altered_copies_that_overtake_the_leaders_blocks_cost_no_view() -> TestResult {
    let mut cluster = create_cluster(4, 1);
    cluster.set_behavior(0, Behavior::ProposalTamperer);
    cluster.start()?;
    // The first block of the view, and then an ordinary one, reach the liar before the others.
    for trigger in [Trigger::FirstProposalOfView, Trigger::Proposal] {
        let is_delayed = |envelope: &Envelope| {
            envelope.sender != 0 && envelope.recipient != 0 && envelope.get_group() == MessageGroup::Proposal
        };
        let rule = cluster.add_rule(RuleAction::Hold, is_delayed);
        if trigger == Trigger::Proposal {
            cluster.submit_batch(1, "batch");
        }
        let leader = cluster.run_until_trigger(trigger, SECOND_US)?.unwrap();
        let before = cluster.get_status(leader);
        cluster.run_for(5 * MILLISECOND_US)?;
        cluster.remove_rule(rule);
        cluster.wait_until("the block commits", |cluster| {
            cluster.get_status(leader).committed_rank > before.committed_rank
        })?;
        assert_eq!(cluster.get_status(leader).view, before.view);
    }
    Ok(())
}

#[test]
fn a_lying_server_gets_no_false_read_accepted() -> TestResult {
    let (mut cluster, liar, follower) = start_with_faulty_leader(|_| Behavior::LyingServer)?;
    for index in 0..10 {
        cluster.commit_batch(follower, &format!("b{index}"))?;
        cluster.read_accounts(liar, follower, Retry::Failover);
        cluster.wait_for_responses()?;
    }
    assert_eq!(cluster.checker.coverage.get_count(Mark::FalseAnswerRejected), 10);
    Ok(())
}

#[test]
fn replays_and_forged_flags_exclude_nobody() -> TestResult {
    // With n = 3f + 1, one wrong exclusion would halt the ledger.
    let mut cluster = create_cluster(4, 1);
    cluster.set_behavior(3, Behavior::FlagForger);
    cluster.start_and_settle()?;
    let faults = LinkFaults { loss: 0.02, replay: 0.3, reordering: 0.2, max_delay_us: 10 * MILLISECOND_US };
    cluster.set_link_faults(Some(faults));
    for index in 0..50 {
        cluster.submit_batch(index % 3, &format!("b{index}"));
        cluster.run_for(50 * MILLISECOND_US)?;
    }
    cluster.set_link_faults(None);
    let flags = cluster.send_request(0, meridel_types::api::Request::ListFlags, Retry::SameNode);
    cluster.settle()?;

    let Some(meridel_types::api::Response::Flags(flags)) = cluster.find_response(flags) else {
        unreachable!()
    };
    assert!(flags.dismissed_counts.len() >= 4, "{:?}", flags.dismissed_counts);
    assert_eq!((flags.proven_count, cluster.get_ledger_size()), (0, 50));
    Ok(())
}

#[test]
fn a_node_that_missed_many_epochs_catches_up_past_a_lying_server() -> TestResult {
    let mut cluster = create_cluster(5, 1);
    cluster.set_behavior(1, Behavior::LyingServer);
    cluster.start_and_settle()?;
    // With the lying server voting, the other four are a quorum.
    cluster.crash_node(4);
    for port in 1..=30 {
        let mut addresses = cluster.build_member(2).addresses;
        addresses.http = format!("bank.invalid:{port}");
        cluster
            .submit_motion(0, meridel_types::MotionAction::ChangeAddresses { bank: get_bank(2), addresses });
        cluster.commit_batch(0, &format!("b{port}"))?;
        cluster.wait_for_responses()?;
    }
    assert_eq!(cluster.get_epoch(), 30);

    cluster.start_node(4)?;
    cluster.settle()?;
    cluster.crash_node(1);
    assert!(cluster.commit_batch(4, "after")?.certificate.votes.signers.contains(4));
    Ok(())
}

#[test]
fn a_leader_relays_nothing_through_a_peer_that_it_ignores() -> TestResult {
    let mut config = meridel_sim::ClusterConfig::new(7, 2);
    (config.settings.vote_routing, config.settings.relay_count) = (Some(VoteRouting::Relays), Some(1));
    let mut cluster = Cluster::new(config, 1);
    cluster.start_and_settle()?;
    let (leader, relay) = (cluster.get_leader(), cluster.list_followers()[0]);
    cluster.declare_faulty(relay);
    let timeout_certificate = meridel_types::TimeoutCertificate {
        epoch: 0,
        view: cluster.get_status(leader).view,
        groups: Vec::new(),
    };
    cluster.inject_copies(relay, &[leader], &Message::TimeoutCertificate(timeout_certificate.into()));
    cluster.wait_until("the leader ignores the relay", |cluster| {
        cluster.get_counter(leader, "peers_muted") > 0
    })?;
    let relayed_count = cluster.count_messages(move |envelope| {
        envelope.recipient == relay && matches!(envelope.message, Message::Relay(_))
    });
    cluster.commit_batch(leader, "batch")?;
    assert!(cluster.sum_counter("relayed_blocks") > 0);
    assert_eq!(relayed_count.get(), 0);
    Ok(())
}
