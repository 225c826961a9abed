//! What a node's status says of the voters that can vote, and of a stall.

use meridel_replica::Message;
use meridel_sim::{Cluster, DiskFault, Envelope, MessageGroup, NodeIndex, RuleAction, SECOND_US, get_bank};
use meridel_types::api::MemberState;

use crate::support::*;

fn list_problem_names(cluster: &Cluster, node: NodeIndex) -> Vec<&'static str> {
    cluster.get_status(node).list_problems().into_iter().map(|problem| problem.name).collect()
}

fn wait_for_state(
    cluster: &mut Cluster,
    node: NodeIndex,
    voter: NodeIndex,
    state: MemberState,
) -> TestResult {
    cluster.wait_until(&format!("only voter {voter} is unavailable, in the state {state:?}"), |cluster| {
        cluster.get_status(node).list_unavailable_voters() == [(get_bank(voter), state)]
    })
}

#[test]
fn an_idle_ledger_has_no_problem() -> TestResult {
    let mut cluster = start_cluster(7, 1)?;
    cluster.commit_batch(0, "first")?;
    for _ in 0..30 {
        cluster.run_for(SECOND_US)?;
        assert!((0..7).all(|node| cluster.get_status(node).count_available_voters() == 7));
        assert_eq!(list_problem_names(&cluster, 0), [""; 0]);
    }
    Ok(())
}

#[test]
fn two_emptied_disks_of_seven_leave_no_quorum() -> TestResult {
    let mut cluster = start_cluster(7, 1)?;
    cluster.commit_batch(0, "first")?;
    for node in [5, 6] {
        cluster.crash_node(node);
        cluster.break_disk(node, DiskFault::Empty);
    }
    for node in [5, 6] {
        cluster.start_node(node)?;
    }
    cluster.run_for(2 * SECOND_US)?;
    for node in 0..7 {
        let status = cluster.get_status(node);
        assert!(status.peers.iter().all(|peer| peer.is_connected));
        assert_eq!(status.count_available_voters(), 5);
        let expected_names = ["quorum_unreachable", "node_not_ready"];
        assert_eq!(list_problem_names(&cluster, node), expected_names[..if node < 5 { 1 } else { 2 }]);
    }
    Ok(())
}

#[test]
fn a_restarted_voter_counts_only_past_its_fence() -> TestResult {
    let mut cluster = start_cluster(7, 1)?;
    let [observer, voter, ..] = cluster.list_followers()[..] else { unreachable!() };
    cluster.crash_node(voter);
    wait_for_state(&mut cluster, observer, voter, MemberState::Disconnected)?;
    assert_eq!(list_problem_names(&cluster, observer), ["quorum_at_risk"]);
    let recovery_rule = cluster.block_groups(RuleAction::Drop, &[MessageGroup::Recovery], &[voter]);
    let timeout_rule = cluster.add_rule(RuleAction::Drop, |envelope| {
        matches!(envelope.message, Message::HandoverRequest { .. } | Message::Complaint { .. })
    });
    cluster.start_node(voter)?;
    wait_for_state(&mut cluster, observer, voter, MemberState::Recovering)?;
    cluster.take_rule(recovery_rule);
    wait_for_state(&mut cluster, observer, voter, MemberState::Fenced)?;
    cluster.take_rule(timeout_rule);
    cluster
        .wait_until("all voters count", |cluster| cluster.get_status(observer).count_available_voters() == 7)
}

#[test]
fn a_voter_that_lags_or_is_silent_does_not_count_whatever_it_reports() -> TestResult {
    let mut cluster = start_cluster(7, 1)?;
    let [observer, voter, ..] = cluster.list_followers()[..] else { unreachable!() };
    cluster.add_rule(RuleAction::Drop, move |envelope| match envelope.message {
        Message::Ping { .. } | Message::Pong { .. } => false,
        Message::HealthReport { .. } => envelope.sender == voter,
        _ => envelope.recipient == voter || envelope.sender == voter,
    });
    cluster.commit_batch(observer, "first")?;
    cluster.run_for(11 * SECOND_US)?;
    for node in [observer, voter] {
        assert_eq!(
            cluster.get_status(node).list_unavailable_voters(),
            [(get_bank(voter), MemberState::Lagging)]
        );
    }
    cluster.pause_node(voter);
    cluster.run_for(5 * SECOND_US)?;
    wait_for_state(&mut cluster, observer, voter, MemberState::Unresponsive)
}

#[test]
fn a_liar_cannot_make_another_voter_lag() -> TestResult {
    let mut cluster = start_cluster(7, 1)?;
    cluster.add_rule(RuleAction::Drop, |envelope| (envelope.sender, envelope.recipient) == (6, 0));
    for _ in 0..12 {
        let progress = meridel_replica::Progress { epoch: u64::MAX, ..Default::default() };
        cluster.inject_message(Envelope {
            sender: 6,
            recipient: 0,
            message: Message::Ping { id: 0, progress },
        });
        cluster.run_for(SECOND_US)?;
        assert!(cluster.get_status(0).list_unavailable_voters().iter().all(|(bank, _)| *bank == get_bank(6)));
    }
    Ok(())
}

#[test]
fn voters_that_report_well_and_withhold_votes_are_a_stall() -> TestResult {
    let mut cluster = start_cluster(7, 1)?;
    let rule = cluster.add_rule(RuleAction::Drop, |envelope| {
        envelope.sender >= 4 && envelope.get_group() == MessageGroup::CommitVote
    });
    cluster.submit_batch(0, "waiting");
    cluster.run_for(4 * SECOND_US)?;
    assert_eq!(list_problem_names(&cluster, 0), [""; 0]);
    cluster.run_for(2 * SECOND_US)?;
    assert_eq!(cluster.get_status(0).count_available_voters(), 7);
    assert_eq!(list_problem_names(&cluster, 0), ["ledger_stalled"]);
    cluster.take_rule(rule);
    cluster.settle()?;
    assert_eq!(list_problem_names(&cluster, 0), [""; 0]);
    Ok(())
}

#[test]
fn a_voter_whose_sync_hangs_neither_counts_nor_is_ready() -> TestResult {
    let mut cluster = start_cluster(4, 1)?;
    let latency_us = std::mem::replace(&mut cluster.config.max_sync_latency_us, 300 * SECOND_US);
    cluster.submit_batch(0, "waiting");
    cluster.run_for(SECOND_US)?;
    assert_eq!(cluster.get_status(0).check_readiness(), Ok(()));
    cluster.config.max_sync_latency_us = latency_us;
    cluster.run_for(5 * SECOND_US)?;
    let status = cluster.get_status(0);
    assert_eq!((status.state, status.peers[0].state), (MemberState::Lagging, MemberState::Lagging));
    assert!(status.check_readiness().unwrap_err().message.contains("disk"));
    cluster.run_for(300 * SECOND_US)?;
    let status = cluster.get_status(0);
    assert_eq!((status.state, status.check_readiness()), (MemberState::Voting, Ok(())));
    Ok(())
}

#[test]
fn a_voter_counts_only_while_its_clock_lets_it_vote() -> TestResult {
    let mut cluster = start_cluster(4, 1)?;
    let cases = [
        ([0, 0, 0, 70_000], 3),
        ([30_000, 30_000, -30_000, -30_000], 4),
        ([0, 0, 0, -70_000], 3),
        ([0, 0, 70_000, 70_000], 0),
        ([3_600_000; 4], 4),
    ];
    for (offsets_ms, expected_count) in cases {
        (0..4).for_each(|node| cluster.set_clock_offset(node, offsets_ms[node]));
        cluster.run_for(2 * SECOND_US)?;
        for node in 0..4 {
            assert_eq!(cluster.get_status(node).count_available_voters(), expected_count, "{offsets_ms:?}");
            assert_eq!(list_problem_names(&cluster, node).contains(&"clock_skew"), node >= expected_count);
        }
    }
    Ok(())
}

#[test]
fn a_commit_refutes_a_lost_quorum_until_the_ledger_stalls() -> TestResult {
    let mut cluster = start_cluster(7, 1)?;
    cluster.commit_batch(0, "first")?;
    (5..7).for_each(|node| cluster.set_clock_offset(node, -600_000));
    cluster.run_for(5 * SECOND_US)?;
    assert_eq!(list_problem_names(&cluster, 0), ["quorum_unreachable", "voter_clock_skew"]);
    // A leader whose clock is behind keeps ledger time still, which every voter accepts for 30 s.
    cluster.commit_batch(0, "second")?;
    cluster.run_for(SECOND_US)?;
    assert_eq!(list_problem_names(&cluster, 0), ["quorum_at_risk", "voter_clock_skew"]);
    let causes = [5, 6].map(|node| (get_bank(node), "clock 600 s behind".to_owned()));
    assert_eq!(cluster.get_status(0).describe_unavailable_voters(), causes);
    assert_eq!(list_problem_names(&cluster, 6), ["quorum_at_risk", "clock_skew", "voter_clock_skew"]);

    cluster.run_for(60 * SECOND_US)?;
    cluster.submit_batch(0, "third");
    cluster.run_for(6 * SECOND_US)?;
    assert_eq!(list_problem_names(&cluster, 0), ["quorum_unreachable", "ledger_stalled", "voter_clock_skew"]);
    (5..7).for_each(|node| cluster.set_clock_offset(node, 0));
    cluster.settle()?;
    cluster.run_for(2 * SECOND_US)?;
    assert_eq!(list_problem_names(&cluster, 0), [""; 0]);
    Ok(())
}

#[test]
fn a_liar_cannot_make_the_clock_of_another_voter_wrong() -> TestResult {
    let mut cluster = start_cluster(4, 1)?;
    (1..3).for_each(|node| cluster.crash_node(node));
    for clock_ms in [0, u64::MAX] {
        let message = Message::HealthReport {
            state: MemberState::Voting,
            is_full: true,
            prefers_lanes: true,
            clock_ms,
        };
        cluster.run_for(SECOND_US)?;
        cluster.inject_message(Envelope { sender: 3, recipient: 0, message });
        cluster.run_for(SECOND_US)?;
        assert_eq!(cluster.get_status(0).state, MemberState::Voting);
    }
    Ok(())
}
