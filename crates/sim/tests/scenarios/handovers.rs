//! Faulty voters that ask for handovers, or abandon their views.

use meridel_replica::{Message, Settings};
use meridel_sim::{
    Cluster, ClusterConfig, Envelope, MILLISECOND_US, MessageGroup, NodeIndex, PROGRESS_TIMEOUT_US,
    RuleAction, SECOND_US, Violation, get_bank,
};
use meridel_types::{MotionAction, api::NodePhase};

use crate::{forgery::*, support::*};

/// Leads when a new cluster has settled.
const FIRST_FAULTY_NODE: NodeIndex = 2;
/// With one batch, they fill the 8 MiB of a block.
const LARGEST_MARKER_COUNT: u32 = (8 << 20) / 32 - 64;
const TERM_US: u64 = 5 * SECOND_US;
/// One handover on a busy ledger costs the budget of ten terms.
const HANDOVER_INTERVAL_US: u64 = 10 * TERM_US;
/// A busy view's turn of one second, and the view changes.
const RESTART_LIMIT_US: u64 = 1_300 * MILLISECOND_US;

/// The faulty voters lead one after another and commit nothing. The first abandons a block of `marker_count`
/// markers, if that is not 0. If `is_requesting`, they ask every correct leader in advance for a handover.
fn check_progress(
    config: ClusterConfig,
    faulty_count: usize,
    marker_count: u32,
    is_requesting: bool,
) -> TestResult {
    let faulty_nodes = Vec::from_iter((FIRST_FAULTY_NODE..).take(faulty_count));
    let mut cluster = start_default_cluster(config, &faulty_nodes)?;
    let (voter_count, leader) = (cluster.config.voter_count, cluster.get_leader());
    assert_eq!(leader, FIRST_FAULTY_NODE);
    if marker_count > 0 {
        let proposal =
            pad_proposal(intercept_proposal(&mut cluster)?, marker_count, leader, cluster.chain_id);
        for recipient in cluster.list_followers() {
            let message = Message::Proposal(proposal.clone());
            cluster.inject_message(Envelope { sender: leader, recipient, message });
        }
    }
    let silent_nodes = faulty_nodes.clone();
    cluster.add_rule(RuleAction::Drop, move |envelope| {
        let is_vote = matches!(envelope.get_group(), MessageGroup::PrepareVote | MessageGroup::CommitVote);
        let is_work = matches!(envelope.get_group(), MessageGroup::Proposal | MessageGroup::Forward);
        (silent_nodes.contains(&envelope.sender) && (is_vote || is_work))
            || (silent_nodes.contains(&envelope.recipient) && is_vote)
    });

    let end_us = cluster.get_time_us() + PROGRESS_TIMEOUT_US;
    let batch = cluster.submit_batch(0, "batch");
    let motion = cluster.submit_motion(1, MotionAction::Exclude { bank: get_bank(leader) });
    // At four voters the motion halts the ledger, so it may be the only entry.
    let operations = if voter_count > 4 { vec![batch, motion] } else { vec![motion] };
    while operations.iter().any(|&operation| cluster.find_response(operation).is_none()) {
        assert!(cluster.get_time_us() < end_us, "a response is missing: {}", cluster.describe_status(0));
        let view = cluster.get_status(0).view;
        for fence in (view..=view + 2).filter(|_| is_requesting) {
            let (sender, recipient) = (
                faulty_nodes[fence as usize / voter_count % faulty_count],
                find_view_leader(cluster.config.voter_count, cluster.config.fault_bound, fence),
            );
            if !faulty_nodes.contains(&recipient) {
                let message = Message::HandoverRequest { epoch: 0, fence };
                cluster.inject_message(Envelope { sender, recipient, message });
            }
        }
        cluster.run_for(MILLISECOND_US)?;
    }
    operations.into_iter().for_each(|operation| _ = cluster.get_receipt(operation));
    Ok(())
}

#[test]
fn one_voter_of_31_cannot_stop_the_ledger_with_a_block_and_handover_requests() -> TestResult {
    check_progress(ClusterConfig::new(31, 7), 1, LARGEST_MARKER_COUNT, true)?;
    check_progress(ClusterConfig::new(31, 7), 1, VALID_MARKER_COUNT, true)
}

#[test]
fn one_voter_of_4_cannot_stop_the_ledger_with_a_block_and_handover_requests() -> TestResult {
    check_progress(ClusterConfig::new(4, 1), 1, LARGEST_MARKER_COUNT, true)?;
    check_progress(ClusterConfig::new(4, 1), 1, VALID_MARKER_COUNT, true)
}

#[test]
fn silent_leaders_cannot_stop_the_ledger_with_handover_requests() -> TestResult {
    [3, 7].into_iter().try_for_each(|count| check_progress(ClusterConfig::new(31, 7), count, 0, true))
}

#[test]
fn an_abandoned_block_gives_the_following_silent_leaders_no_more_time() -> TestResult {
    check_progress(ClusterConfig::new(31, 7), 7, LARGEST_MARKER_COUNT, false)?;
    check_progress(ClusterConfig::new(31, 7), 7, VALID_MARKER_COUNT, false)
}

#[test]
fn silent_leaders_alone_do_not_stop_the_ledger() -> TestResult {
    check_progress(ClusterConfig::new(31, 7), 7, 0, false)?;
    check_progress(ClusterConfig::new(4, 1), 1, LARGEST_MARKER_COUNT, false)
}

const LIARS: [NodeIndex; 2] = [2, 3];
const RESTARTED_NODE: NodeIndex = 0;

fn start_busy_cluster() -> Result<Cluster, Violation> {
    let settings = Settings { leader_term_ms: TERM_US / MILLISECOND_US, ..Settings::default() };
    let mut cluster = start_default_cluster(ClusterConfig { settings, ..ClusterConfig::new(7, 2) }, &LIARS)?;
    cluster.set_load(Some(60 * MILLISECOND_US));
    cluster.run_for(3 * SECOND_US)?;
    Ok(cluster)
}

/// Every 50 ms, each liar sends each other voter what `build_messages` returns for it and the current view.
/// Returns the number of view changes.
fn run_with_liars(
    cluster: &mut Cluster,
    duration_us: u64,
    build_messages: impl Fn(NodeIndex, NodeIndex, u64) -> Vec<Message>,
) -> Result<u64, Violation> {
    let (end_us, first_view) = (cluster.get_time_us() + duration_us, cluster.get_status(1).view);
    while cluster.get_time_us() < end_us {
        let view = cluster.get_status(1).view;
        for sender in LIARS {
            for recipient in (0..7).filter(|&node| node != sender) {
                for message in build_messages(sender, recipient, view) {
                    cluster.inject_message(Envelope { sender, recipient, message });
                }
            }
        }
        cluster.run_for(50 * MILLISECOND_US)?;
    }
    Ok(cluster.get_status(1).view - first_view)
}

/// Restarts a correct voter at the worst time: when a view has just begun.
fn check_quick_restart(cluster: &mut Cluster) -> TestResult {
    let view = cluster.get_status(1).view;
    // Each of the 7 voters leads within two rotations.
    cluster.wait_until_clear(2 * 7 * TERM_US, |cluster| {
        let status = cluster.get_status(1);
        (status.view == view || status.leader != get_bank(4)).then(|| "node 4 has no new view".into())
    })?;
    cluster.run_for(20 * MILLISECOND_US)?;
    cluster.crash_node(RESTARTED_NODE);
    cluster.start_node(RESTARTED_NODE)?;
    cluster.run_for(RESTART_LIMIT_US)?;
    assert_eq!(cluster.get_status(RESTARTED_NODE).phase, NodePhase::Voting);
    Ok(())
}

/// `is_asked` tells from a recipient and the view whether the liars send it their requests.
fn check_term_length(is_asked: impl Fn(NodeIndex, u64) -> bool) -> TestResult {
    let mut cluster = start_busy_cluster()?;
    let build_requests = |_, recipient, view| {
        Vec::from_iter(
            is_asked(recipient, view).then_some(Message::HandoverRequest { epoch: 0, fence: view + 1 }),
        )
    };
    let burst_count = run_with_liars(&mut cluster, 3 * TERM_US, build_requests)?;
    assert!(burst_count > 3, "the requests caused no handover");
    // Each liar can pay for one handover, which ends at most two views.
    let change_count = run_with_liars(&mut cluster, HANDOVER_INTERVAL_US, build_requests)?;
    let max_count = HANDOVER_INTERVAL_US / TERM_US + 2 * LIARS.len() as u64;
    assert!(change_count <= max_count, "{change_count} view changes, expected at most {max_count}");
    check_quick_restart(&mut cluster)
}

#[test]
fn f_voters_that_ask_every_voter_cannot_keep_terms_short() -> TestResult {
    check_term_length(|_, _| true)
}

#[test]
fn f_voters_that_ask_only_the_leaders_cannot_keep_terms_short() -> TestResult {
    check_term_length(|recipient, view| {
        [view, view + 1].map(|view| find_view_leader(7, 2, view)).contains(&recipient)
    })
}

#[test]
fn false_grants_do_not_use_up_the_budget_of_a_correct_voter() -> TestResult {
    let mut cluster = start_busy_cluster()?;
    // A liar that leads also steps down, as if for the requester.
    run_with_liars(&mut cluster, 12 * TERM_US, |liar, _, view| {
        let grant =
            Message::HandoverGrant { epoch: 0, through_view: view, requester: get_bank(RESTARTED_NODE) };
        let complaint = (find_view_leader(7, 2, view) == liar)
            .then_some(Message::Complaint { epoch: 0, through_view: view });
        [grant].into_iter().chain(complaint).collect()
    })?;
    check_quick_restart(&mut cluster)
}
