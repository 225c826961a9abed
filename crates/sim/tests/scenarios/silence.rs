//! Reports against a silent leader, which f liars must not be able to trigger.

use meridel_replica::Message;
use meridel_sim::{Cluster, ClusterConfig, MILLISECOND_US, NodeIndex, RuleAction, SECOND_US, Violation};

use crate::support::*;

const VOTER_COUNT: usize = 7;
const FAULT_BOUND: usize = 2;
/// Longer than the detection of silence takes, and shorter than any view timer.
const STALL_MS: u64 = 120;

/// Holds the leader's messages to `stalled_count` correct voters, while f liars report it. Returns the view changes.
fn count_view_changes(stalled_count: usize, seed: u64) -> Result<u64, Violation> {
    let config = ClusterConfig {
        site_count: Some(VOTER_COUNT),
        max_latency_us: 15 * MILLISECOND_US,
        initial_balance: 1 << 40,
        ..build_config(VOTER_COUNT, FAULT_BOUND as u16)
    };
    let mut cluster = Cluster::new(config, seed);
    cluster.start_and_settle()?;
    cluster.set_load(Some(2 * MILLISECOND_US));
    cluster.run_for(SECOND_US)?;
    let (leader, view, followers) =
        (cluster.get_leader(), cluster.get_status(0).view, cluster.list_followers());
    let (liars, correct) = followers.split_at(FAULT_BOUND);
    let stalled = Vec::from(&correct[..stalled_count]);
    let rule = cluster.add_rule(RuleAction::Hold, move |envelope| {
        envelope.sender == leader && stalled.contains(&envelope.recipient)
    });
    for _ in 0..STALL_MS / 10 {
        for &liar in liars {
            let others: Vec<NodeIndex> = (0..VOTER_COUNT).filter(|node| *node != liar).collect();
            cluster.inject_copies(liar, &others, &Message::LeaderReport { epoch: 0, view });
        }
        cluster.run_for(10 * MILLISECOND_US)?;
    }
    cluster.remove_rule(rule);
    cluster.run_for(SECOND_US)?;
    let reporters = correct.iter().filter(|node| cluster.get_counter(**node, "leader_reports") > 0);
    assert_eq!(reporters.count(), stalled_count, "seed {seed}");
    Ok(cluster.get_status(0).view - view)
}

#[test]
fn f_liars_and_f_stalled_links_do_not_end_a_view() -> TestResult {
    for seed in 0..3 {
        assert_eq!(count_view_changes(FAULT_BOUND, seed)?, 0, "liars have ended the view, with seed {seed}");
    }
    Ok(())
}

#[test]
fn the_reports_of_2f_plus_1_voters_end_a_view() -> TestResult {
    for seed in 0..3 {
        assert_eq!(count_view_changes(FAULT_BOUND + 1, seed)?, 1, "seed {seed}");
    }
    Ok(())
}
