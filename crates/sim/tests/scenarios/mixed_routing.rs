//! Nodes that differ in `vote_routing`.

use meridel_adversary::Behavior;
use meridel_replica::{Message, Settings, VoteRouting};
use meridel_sim::{Cluster, LoadOptions, LoadReport, MILLISECOND_US, NodeIndex, RuleAction};
use meridel_types::api::MemberState;

use crate::support::{Script, TestResult};

fn build_options(voter_count: usize) -> LoadOptions {
    LoadOptions { voter_count, batches_per_s: 200, duration_s: 3, drain_s: 5, ..LoadOptions::default() }
}

fn build_settings(routing: VoteRouting, leader_term_ms: u64) -> Settings {
    Settings { vote_routing: Some(routing), leader_term_ms, ..Settings::default() }
}

fn build_cluster(options: &LoadOptions, relay_nodes: &[NodeIndex], leader_term_ms: u64) -> Cluster {
    let mut cluster = options.build_cluster();
    for node in 0..options.voter_count {
        let routing = if relay_nodes.contains(&node) { VoteRouting::Relays } else { VoteRouting::All };
        cluster.set_settings(node, build_settings(routing, leader_term_ms));
    }
    cluster
}

#[track_caller]
fn assert_receipts_within(report: &LoadReport, limit_ms: u64) {
    assert_eq!(report.total.receipt_count, report.total.submitted_count, "{report}");
    assert!(report.total.latencies.max_us < limit_ms * MILLISECOND_US, "{report}");
}

#[test]
fn no_view_fails_however_many_nodes_have_another_vote_routing() -> TestResult {
    let options = build_options(4);
    for relay_nodes in [&[0][..], &[2], &[0, 1], &[2, 3], &[0, 1, 3]] {
        let report = build_cluster(&options, relay_nodes, 30_000).run_load(&options, |_, _| Ok(()))?;
        assert_receipts_within(&report, 500);
        assert_eq!(report.view_change_count, 0, "{relay_nodes:?}: {report}");
    }
    Ok(())
}

#[test]
fn the_data_path_follows_each_leader_under_load() -> TestResult {
    for dead_nodes in [vec![], vec![6]] {
        let options = LoadOptions { dead_nodes, ..build_options(7) };
        let mut cluster = build_cluster(&options, &[1, 3, 5], 500);
        assert_receipts_within(&cluster.run_load(&options, |_, _| Ok(()))?, 1_500);
        assert!(cluster.get_counter(0, "data_path_changes") >= 3);
    }
    Ok(())
}

#[test]
fn false_preferences_move_no_uniform_cluster_and_stop_no_mixed_one() -> TestResult {
    const LIAR: NodeIndex = 2;
    for (relay_nodes, is_uniform) in
        [(&[][..], true), (&[0, 1, 2, 3], true), (&[0], false), (&[0, 1], false), (&[3], false)]
    {
        let options = LoadOptions { batches_per_s: 20, ..build_options(4) };
        let mut cluster = build_cluster(&options, relay_nodes, 30_000);
        cluster.set_behavior(LIAR, Behavior::VoteWithholder);
        cluster.add_rule(RuleAction::Drop, |envelope| {
            envelope.sender == LIAR && matches!(envelope.message, Message::HealthReport { .. })
        });
        cluster.start_and_warm_up()?;
        for node in [0, 1, 3] {
            // In a mixed cluster, the liar confirms each node's own preference.
            let prefers_lanes = relay_nodes.contains(&node) == is_uniform;
            let report = Message::HealthReport {
                state: MemberState::Voting,
                is_full: true,
                prefers_lanes,
                clock_ms: cluster.get_unix_ms(),
            };
            cluster.inject_copies(LIAR, &[node], &report);
        }
        assert_receipts_within(&cluster.run_load(&options, |_, _| Ok(()))?, 3_000);
        assert_eq!(cluster.sum_counter("data_path_changes") == 0, is_uniform, "{relay_nodes:?}");
    }
    Ok(())
}

#[test]
fn vote_routing_can_be_changed_one_node_at_a_time() -> TestResult {
    let mut cluster = build_cluster(&build_options(4), &[], 30_000);
    cluster.start_and_settle()?;
    for routing in [VoteRouting::Relays, VoteRouting::All] {
        for node in 0..4 {
            cluster.crash_node(node);
            cluster.commit_batch((node + 1) % 4, &format!("down-{routing:?}-{node}"))?;
            cluster.set_settings(node, build_settings(routing, 30_000));
            cluster.start_node(node)?;
            cluster.settle()?;
        }
        let cut_count = cluster.count_messages(|envelope| matches!(envelope.message, Message::Cut(_)));
        cluster.commit_batch(0, &format!("after-{routing:?}"))?;
        assert_eq!(cut_count.get() > 0, routing == VoteRouting::All);
    }
    Ok(())
}
