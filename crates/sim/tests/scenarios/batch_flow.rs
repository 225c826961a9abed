//! Batches that cannot go straight into the next block: large ones, and those with a predecessor.

use meridel_sim::{Capacity, Cluster, ClusterConfig, MILLISECOND_US, Retry};
use meridel_types::{Batch, MAX_TRANSFER_COUNT, api::Request};

use crate::{forgery::*, support::*};

#[test]
fn a_large_batch_through_two_nodes_gets_neither_throttled() -> TestResult {
    let config = ClusterConfig { capacity: Capacity::new(Some(100)), ..ClusterConfig::new(4, 1) };
    let mut cluster = start_default_cluster(config, &[])?;
    let (leader, followers) = (cluster.get_leader(), cluster.list_followers());
    let item = build_padding_batch(&cluster, followers[1], "large", MAX_TRANSFER_COUNT);
    for &node in &followers[..2] {
        cluster.submit_item(node, item.clone());
        cluster.run_for(20 * MILLISECOND_US)?;
    }
    cluster.settle()?;
    assert!(cluster.get_usage(leader).downlink_bytes > 3 << 20, "the leader got only one copy");
    assert_eq!(cluster.get_status(leader).counters.get("throttled_peers"), None);
    Ok(())
}

#[test]
fn a_chain_that_arrives_in_reverse_through_several_nodes_commits_in_order() -> TestResult {
    const CHAIN_LENGTH: usize = 28;
    let mut cluster = start_default_cluster(ClusterConfig::new(7, 2), &[])?;
    let build_link = |cluster: &Cluster, index: usize| {
        let predecessor = index.checked_sub(1).map(|previous| format!("link-{previous}"));
        cluster.sign_batch(Batch { predecessor, ..cluster.build_batch(0, &format!("link-{index}"), 1) })
    };
    let (view, mut operations) = (cluster.get_status(0).view, Vec::new());
    for index in (0..CHAIN_LENGTH).rev() {
        let request = Request::Submit(build_link(&cluster, index));
        operations.insert(0, cluster.send_request(index % 7, request, Retry::Never));
        cluster.run_for(MILLISECOND_US)?;
    }
    cluster.run_for(100 * MILLISECOND_US)?;
    let positions = operations.into_iter().map(|operation| cluster.get_receipt(operation).position);
    assert_eq!(Vec::from_iter(positions), Vec::from_iter(0..CHAIN_LENGTH as u64));
    assert_eq!(cluster.get_status(0).view, view);
    Ok(())
}
