//! Leaders whose cuts do not describe their blocks. Nothing signs the ranges of a cut.

use meridel_replica::{Cut, LaneRange, Message};
use meridel_sim::{Cluster, MILLISECOND_US, NodeIndex, RuleAction, SECOND_US, Violation};
use meridel_types::Hash;

use crate::{forgery::*, support::*};

const LEADER: NodeIndex = 2;
const FOLLOWERS: [NodeIndex; 3] = [0, 1, 3];

/// Returns the leader's cut for a batch of node 0, which no follower has received.
fn intercept_cut() -> Result<(Cluster, Cut), Violation> {
    let mut cluster = start_cluster(4, 1)?;
    cluster.declare_faulty(LEADER);
    cluster.submit_batch(0, "batch");
    let (cut, rule) = hold_next_cut(&mut cluster)?;
    cluster.take_rule(rule);
    Ok((cluster, cut))
}

/// Returns about 1 MB of ranges that nobody holds.
fn build_absent_ranges(range: LaneRange) -> Vec<LaneRange> {
    (0..100_000).map(|start| LaneRange { start, ..range }).collect()
}

fn sum_pull_request_bytes(cluster: &mut Cluster) -> std::rc::Rc<std::cell::Cell<usize>> {
    cluster.sum_messages(|envelope| match envelope.message {
        Message::PullRequest(_) => envelope.message.compute_encoded_length(),
        _ => 0,
    })
}

#[test]
fn voters_fetch_the_whole_block_if_the_ranges_give_another() -> TestResult {
    let (mut cluster, cut) = intercept_cut()?;
    cluster.inject_copies(LEADER, &FOLLOWERS, &Message::Cut(Cut { ranges: Vec::new(), ..cut }.into()));
    cluster.settle()?;
    let counts = ["mismatched_cuts", "block_pulls", "peers_muted"].map(|name| cluster.sum_counter(name));
    assert_eq!((counts, cluster.get_leader()), ([3, 3, 0], LEADER));
    Ok(())
}

#[test]
fn a_copy_of_a_cut_from_another_voter_does_not_shut_out_the_leaders() -> TestResult {
    let (mut cluster, cut) = intercept_cut()?;
    cluster.inject_copies(3, &[0, 1], &Message::Cut(Cut { ranges: Vec::new(), ..cut.clone() }.into()));
    cluster.inject_copies(LEADER, &FOLLOWERS, &Message::Cut(cut.into()));
    cluster.run_for(15 * MILLISECOND_US)?;
    assert_eq!((cluster.get_ledger_size(), cluster.sum_counter("mismatched_cuts")), (1, 0));
    Ok(())
}

#[test]
fn the_commit_timer_starts_with_a_cut_whose_ranges_nobody_supplies() -> TestResult {
    let (mut cluster, mut cut) = intercept_cut()?;
    cluster.settle()?;
    // No work waits now, so only the cut can start a timer.
    let (leader, status) = (cluster.get_leader(), cluster.get_status(0));
    cluster.declare_faulty(leader);
    cluster.add_rule(RuleAction::Drop, |envelope| matches!(envelope.message, Message::PullRequest(_)));
    (cut.proposal.header.view, cut.proposal.header.height) = (status.view, status.committed_rank.height + 1);
    sign_proposal(&mut cut.proposal, leader, cluster.chain_id);
    cluster.inject_copies(leader, &cluster.list_followers(), &Message::Cut(cut.into()));
    cluster.run_for(2 * status.view_timeout_us)?;
    assert_ne!(cluster.get_leader(), leader);
    Ok(())
}

#[test]
fn a_cut_with_too_many_ranges_is_not_pulled() -> TestResult {
    let (mut cluster, cut) = intercept_cut()?;
    let byte_count = sum_pull_request_bytes(&mut cluster);
    cluster.isolate_nodes(&[LEADER]);
    let ranges = build_absent_ranges(cut.ranges[0]);
    cluster.inject_copies(LEADER, &FOLLOWERS, &Message::Cut(Cut { ranges, ..cut }.into()));
    cluster.wait_for_responses()?;
    assert!(byte_count.get() < 64 << 10, "{} bytes of requests", byte_count.get());
    Ok(())
}

#[test]
fn the_previous_leader_cannot_make_voters_flood_the_next_with_pulls() -> TestResult {
    let (mut cluster, mut cut) = intercept_cut()?;
    let rule = cluster.isolate_nodes(&[LEADER]);
    cluster.wait_for_responses()?;
    assert_eq!(cluster.get_status(0).view, cut.proposal.header.view + 1);
    cluster.take_rule(rule);
    let byte_count = sum_pull_request_bytes(&mut cluster);
    (cut.proposal.header.height, cut.proposal.header.parent_hash) = (20, Hash([1; 32]));
    sign_proposal(&mut cut.proposal, LEADER, cluster.chain_id);
    cluster.inject_copies(LEADER, &FOLLOWERS, &Message::Cut(cut.into()));
    cluster.run_for(2 * SECOND_US)?;
    assert!(byte_count.get() < 4 << 10, "{} bytes of requests", byte_count.get());
    Ok(())
}
