//! The data path without lanes, which large clusters take, and which `vote_routing` selects at any size.

use std::{cell::Cell, rc::Rc};

use meridel_replica::{Message, VoteRouting, Work};
use meridel_sim::{
    Capacity, Cluster, ClusterConfig, LoadOptions, MILLISECOND_US, PROGRESS_TIMEOUT_US, RuleAction,
    Violation, get_bank,
};
use meridel_types::{Item, MotionAction, SignatureScheme, testing::get_euro};

use crate::support::*;

const VOTER_COUNT: usize = 25;
const FAULT_BOUND: u16 = 6;

fn start_relayed_cluster(signature_scheme: SignatureScheme) -> Result<Cluster, Violation> {
    let mut config = ClusterConfig { signature_scheme, ..ClusterConfig::new(VOTER_COUNT, FAULT_BOUND) };
    config.settings.vote_routing = Some(VoteRouting::Relays);
    let mut cluster = Cluster::new(config, 1);
    cluster.start_and_settle()?;
    Ok(cluster)
}

#[test]
fn the_leader_receives_fewer_votes_than_one_quorum_for_two_certificates() -> TestResult {
    for scheme in [SignatureScheme::Ed25519, SignatureScheme::Bls12381] {
        let mut cluster = start_relayed_cluster(scheme)?;
        let leader = cluster.get_leader();
        let count = cluster.count_messages(move |envelope| {
            envelope.recipient == leader && matches!(envelope.message, Message::Vote(_))
        });
        cluster.commit_batch(12, "batch")?;
        assert!((1..VOTER_COUNT - usize::from(FAULT_BOUND)).contains(&count.get()), "{}", count.get());
    }
    Ok(())
}

#[test]
fn votes_reach_the_same_leader_although_every_aggregate_is_lost() -> TestResult {
    let mut cluster = start_relayed_cluster(SignatureScheme::Ed25519)?;
    let leader = cluster.get_leader();
    cluster.add_rule(RuleAction::Drop, |envelope| matches!(envelope.message, Message::Aggregate(_)));
    cluster.commit_batch(12, "batch")?;
    assert_eq!(cluster.get_leader(), leader);
    Ok(())
}

#[test]
fn lanes_carry_batches_only_up_to_64_voters_and_with_votes_to_all() -> TestResult {
    for (voter_count, vote_routing, has_lanes) in [
        (64, None, true),
        (65, None, false),
        (65, Some(VoteRouting::All), false),
        (7, Some(VoteRouting::Collector), false),
        (7, Some(VoteRouting::Relays), false),
    ] {
        let mut config = ClusterConfig::new(voter_count, 2);
        config.settings.vote_routing = vote_routing;
        let mut cluster = crate::forgery::start_default_cluster(config, &[])?;
        let (leader, origin) = (cluster.get_leader(), cluster.list_followers()[5]);
        let counts = [
            cluster.count_messages(|envelope| matches!(envelope.message, Message::LaneData(_))),
            cluster.count_messages(|envelope| matches!(envelope.message, Message::Cut(_))),
            cluster.count_messages(move |envelope| {
                envelope.recipient == leader && matches!(envelope.message, Message::Handoff { .. })
            }),
            cluster.count_messages(|envelope| matches!(envelope.message, Message::Complaint { .. })),
        ];
        cluster.commit_batch(origin, "batch")?;
        let expected = [has_lanes, has_lanes, !has_lanes, false];
        assert_eq!(counts.map(|count| count.get() > 0), expected, "{voter_count} {vote_routing:?}");
    }
    Ok(())
}

#[test]
fn a_backlog_waits_at_its_origin_and_delays_no_other_bank() -> TestResult {
    let mut config = ClusterConfig { capacity: Capacity::new(Some(100)), ..ClusterConfig::new(7, 2) };
    config.settings.vote_routing = Some(VoteRouting::Relays);
    let mut cluster = crate::forgery::start_default_cluster(config, &[])?;
    let (leader, followers) = (cluster.get_leader(), cluster.list_followers());
    for index in 0..150 {
        let item = crate::forgery::build_padding_batch(&cluster, followers[0], &format!("b{index}"), 40);
        cluster.submit_item(followers[0], item);
    }
    cluster.run_for(50 * MILLISECOND_US)?;
    let [origin_bytes, leader_bytes] =
        [followers[0], leader].map(|node| cluster.get_status(node).mempool_bytes);
    assert!(origin_bytes > 512 << 10 && leader_bytes < 256 << 10, "{origin_bytes} {leader_bytes}");
    let position = cluster.commit_batch(followers[1], "other")?.position;
    assert!(position < 100, "the other bank's batch is at position {position}");
    cluster.settle()
}

#[test]
fn a_restart_costs_a_number_of_messages_that_is_linear_in_the_voters() -> TestResult {
    let mut cluster = start_relayed_cluster(SignatureScheme::Ed25519)?;
    let view = cluster.get_status(0).view;
    let count = cluster.count_messages(|envelope| {
        use Message::{Complaint, HandoverRequest, Timeout, TimeoutCertificate};
        matches!(
            envelope.message,
            Complaint { .. } | HandoverRequest { .. } | Timeout(_) | TimeoutCertificate(_)
        )
    });
    cluster.crash_node(20);
    cluster.start_node(20)?;
    cluster.settle()?;
    assert_eq!(cluster.get_status(20).view, view + 2);
    assert!(count.get() < 10 * VOTER_COUNT, "{}", count.get());
    Ok(())
}

#[test]
fn a_relay_whose_group_is_a_quorum_passes_on_the_votes() -> TestResult {
    let mut config = ClusterConfig::new(7, 2);
    (config.settings.vote_routing, config.settings.relay_count) = (Some(VoteRouting::Relays), Some(1));
    let mut cluster = Cluster::new(config, 1);
    cluster.start_and_settle()?;
    for index in 0..5 {
        cluster.commit_batch(index, "batch")?;
    }
    assert!(cluster.sum_counter("relayed_blocks") >= 5);
    assert_eq!(cluster.sum_counter("repaired_deliveries"), 0, "the leader has repeated a block");
    Ok(())
}

#[test]
fn sixty_five_voters_on_10_mbit_s_carry_their_load_again_after_a_pause_of_the_leader() -> TestResult {
    let options = LoadOptions {
        voter_count: 65,
        link_mbit_s: Some(10),
        batches_per_s: 30,
        skew: 0.0,
        duration_s: 16,
        drain_s: 2,
        ..LoadOptions::default()
    };
    // The next leaders pause too, so that every bank has an overdue batch when they resume.
    let report = options.build_cluster().run_load(&options, |cluster, second| match second {
        1 => {
            (0..20).for_each(|node| cluster.pause_node(node));
            Ok(())
        }
        5 => (0..20).try_for_each(|node| cluster.resume_node(node)),
        _ => Ok(()),
    })?;
    let last = report.seconds[15].submitted;
    assert_eq!((report.total.unanswered_count, last.receipt_count), (0, last.submitted_count), "{report}");
    assert!(last.latencies.max_us < 1_000 * MILLISECOND_US, "{report}");
    Ok(())
}

/// 64 direct copies of two Ed25519 quorums take longer than the view timeout. See journal/bugs/first-block-outlasts-view.md.
#[test]
fn the_next_leader_of_sixty_five_voters_on_10_mbit_s_commits_soon_after_a_crash() -> TestResult {
    let options = LoadOptions { voter_count: 65, link_mbit_s: Some(10), ..LoadOptions::default() };
    let mut cluster = options.build_cluster();
    cluster.start_and_warm_up()?;
    let view = cluster.find_status(64).unwrap().view;
    cluster.crash_node(cluster.get_leader());
    cluster.submit_load_batch(64, 10);
    let start_us = cluster.get_time_us();
    while cluster.get_ledger_size() == 0 {
        assert!(cluster.get_time_us() < start_us + 400 * MILLISECOND_US, "no commit in 400 ms");
        cluster.run_for(MILLISECOND_US)?;
    }
    assert_eq!(cluster.find_status(64).unwrap().view, view + 1);
    Ok(())
}

/// The load is half of what the links allow. See journal/bugs/unstaged-batches-end-views.md.
#[test]
fn batches_of_55_kb_are_staged_once_they_make_blocks_late() {
    let options = LoadOptions {
        seed: 1,
        duration_s: 30,
        vote_routing: Some(VoteRouting::Relays),
        link_mbit_s: Some(10),
        batches_per_s: 2,
        transfer_count: 1_330,
        skew: 0.0,
        ..LoadOptions::default()
    };
    let report = meridel_sim::run_load(&options).unwrap();
    assert!((54_000..64 << 10).contains(&report.mean_batch_bytes), "{report}");
    assert_eq!(report.total.receipt_count, report.total.submitted_count, "{report}");
    let wait_us = report.total.latencies.max_us;
    assert!(wait_us <= PROGRESS_TIMEOUT_US, "a batch waits {wait_us} us for its receipt on 10 Mbit/s");
}

#[test]
fn overdue_motions_of_many_voters_commit_on_10_mbit_s() -> TestResult {
    let vote_routing = Some(VoteRouting::Relays);
    let mut cluster =
        LoadOptions { vote_routing, link_mbit_s: Some(10), ..LoadOptions::default() }.build_cluster();
    cluster.start_and_warm_up()?;
    (0..10).for_each(|node| cluster.pause_node(node));
    let operations = Vec::from_iter((10..31).map(|node| {
        cluster
            .submit_motion(node, MotionAction::Fund { bank: get_bank(node), currency: get_euro(), amount: 1 })
    }));
    cluster.run_for(2_000 * MILLISECOND_US)?;
    (0..10).try_for_each(|node| cluster.resume_node(node))?;
    cluster.wait_for_receipts(&operations, 2_000 * MILLISECOND_US + PROGRESS_TIMEOUT_US)
}

#[test]
fn watched_batches_that_expire_together_are_dropped_together() -> TestResult {
    const DEBTOR_COUNT: usize = 20;
    let mut cluster = start_relayed_cluster(SignatureScheme::Ed25519)?;
    let followers = cluster.list_followers();
    cluster.add_rule(RuleAction::Drop, |envelope| matches!(envelope.message, Message::Forward { .. }));
    let build_work = |debtor| Work::Item(cluster.sign_batch(cluster.build_batch(debtor, "watched", 1)));
    let forward = Message::Forward { work: (0..DEBTOR_COUNT).map(build_work).collect(), is_overdue: true };
    cluster.inject_copies(followers[1], &[followers[0]], &forward);
    cluster.run_for(MILLISECOND_US)?;
    assert_eq!(cluster.get_status(followers[0]).mempool_count, DEBTOR_COUNT as u64);
    // Their date window closes.
    cluster.skip_time(7 * 86_400_000);
    cluster.run_for(1_000 * MILLISECOND_US)?;
    assert_eq!(cluster.get_status(followers[0]).mempool_count, 0);
    Ok(())
}

#[test]
fn a_failed_view_passes_on_its_block_budget_only_if_its_blocks_were_timely() -> TestResult {
    /// The budget of 16 KiB, and one batch.
    const MAX_INITIAL_BYTES: usize = 24 << 10;
    for are_blocks_timely in [true, false] {
        let mut config = ClusterConfig { capacity: Capacity::new(Some(100)), ..ClusterConfig::new(7, 2) };
        config.settings.vote_routing = Some(VoteRouting::Relays);
        let mut cluster = crate::forgery::start_default_cluster(config, &[])?;
        let (leader, view) = (cluster.get_leader(), cluster.get_status(0).view);
        // The view fails for the next leader, whose own batch is left out.
        let (next_leader, busy_node) = (cluster.list_next_leaders()[1], cluster.list_next_leaders()[2]);
        let first_block_bytes = Rc::new(Cell::new(0));
        let shared_bytes = Rc::clone(&first_block_bytes);
        cluster.sum_messages(move |envelope| {
            if let Some(proposal) = crate::forgery::find_proposal(&envelope.message)
                && proposal.header.view > view
                && proposal.payload.items.len() > 1
                && shared_bytes.get() == 0
            {
                shared_bytes.set(proposal.payload.items.iter().map(Item::compute_encoded_length).sum());
            }
            0
        });
        for step in 0..300 {
            if step == 50 {
                cluster.add_rule(RuleAction::Drop, move |envelope| {
                    let is_censored = match &envelope.message {
                        Message::Handoff { .. } => envelope.sender == next_leader,
                        message => matches!(message, Message::Forward { .. }),
                    };
                    envelope.recipient == leader && (is_censored || !are_blocks_timely)
                });
                cluster.submit_batch(next_leader, "censored");
            }
            if step % 5 == 0 {
                (0..40).for_each(|_| _ = cluster.submit_load_batch(busy_node, 40));
            }
            cluster.run_for(10 * MILLISECOND_US)?;
        }
        assert_eq!(cluster.get_leader(), next_leader);
        let byte_count = first_block_bytes.get();
        assert!(byte_count > 0, "the next leader has proposed no backlog");
        assert_eq!(
            byte_count > MAX_INITIAL_BYTES,
            are_blocks_timely,
            "the first block has {byte_count} bytes"
        );
    }
    Ok(())
}

/// Returns seven voters without lanes on a fast local network, except for the first follower.
fn start_with_slow_follower() -> Result<Cluster, Violation> {
    let vote_routing = Some(VoteRouting::Relays);
    let options = LoadOptions {
        voter_count: 7,
        vote_routing,
        site_count: 1,
        link_mbit_s: Some(1_000),
        ..LoadOptions::default()
    };
    let mut cluster = options.build_cluster();
    cluster.start_and_warm_up()?;
    cluster.set_capacity(cluster.list_followers()[0], Capacity::new(Some(1)));
    Ok(cluster)
}

#[test]
fn a_slow_origin_does_not_block_the_staged_batches_of_others() -> TestResult {
    let mut cluster = start_with_slow_follower()?;
    let followers = cluster.list_followers();
    let item = crate::forgery::build_padding_batch(&cluster, followers[0], "slow", 10_000);
    let slow = cluster.submit_item(followers[0], item);
    cluster.run_for(100 * MILLISECOND_US)?;
    let other = cluster.submit_load_batch(followers[1], 2_000);
    cluster.wait_for_receipts(&[other], 3_000 * MILLISECOND_US)?;
    cluster.wait_for_receipts(&[slow], 60_000 * MILLISECOND_US)
}

#[test]
fn a_slow_voter_does_not_delay_every_staged_batch() -> TestResult {
    let mut cluster = start_with_slow_follower()?;
    let mut waits_us = Vec::new();
    for _ in 0..15 {
        let operation = cluster.submit_load_batch(cluster.list_followers()[1], 2_000);
        cluster.wait_for_receipts(&[operation], PROGRESS_TIMEOUT_US)?;
        waits_us.push(cluster.get_wait_us(operation));
    }
    waits_us.sort_unstable();
    assert!(waits_us[7] < 150 * MILLISECOND_US, "the median exceeds the least view timeout: {waits_us:?}");
    Ok(())
}
