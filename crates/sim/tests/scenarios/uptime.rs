//! Nodes that have run for days.

use meridel_sim::{Cluster, ClusterConfig, MILLISECOND_US, SECOND_US, get_bank};
use meridel_types::MotionAction;

use crate::support::*;

#[test]
fn a_readmission_after_days_of_uptime_throttles_no_voter() -> TestResult {
    let config = ClusterConfig { uptime_us: 3 * 86_400 * SECOND_US, ..ClusterConfig::new(5, 1) };
    let mut cluster = Cluster::new(config, 1);
    cluster.start_and_settle()?;
    cluster.submit_motion(0, MotionAction::Exclude { bank: get_bank(4) });
    cluster.settle()?;
    let voting_key = cluster.find_next_voting_key(4).unwrap();
    cluster.submit_motion(0, MotionAction::Readmit { bank: get_bank(4), voting_key });
    cluster.settle()?;
    assert!(cluster.is_voter(4));

    // The votes on these blocks exceed a peer's burst and its fixed rate.
    for index in 0..4_000 {
        cluster.submit_batch(index % 5, &format!("batch-{index}"));
        cluster.run_for(MILLISECOND_US)?;
    }
    cluster.settle()?;
    for node in 0..5 {
        assert_eq!(cluster.get_status(node).counters.get("throttled_peers"), None, "node {node}");
    }
    Ok(())
}
