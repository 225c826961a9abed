//! Batches that cannot go straight into the next block: large ones, and those with a predecessor.

use meridel_sim::{Capacity, Cluster, ClusterConfig, LoadOptions, MILLISECOND_US, Retry};
use meridel_types::{Batch, MAX_TRANSFER_COUNT, api::Request};

use crate::{forgery::*, support::*};

/// Two banks submit three batches of `MAX_TRANSFER_COUNT` transfers during a load of small ones.
fn check_large_batches(options: LoadOptions, max_p99_ms: u64) -> TestResult {
    let (mut cluster, mut operations) = (options.build_cluster(), Vec::new());
    let report = cluster.run_load(&options, |cluster, second| {
        if second == 1 {
            operations.extend([0, 5, 5].map(|node| cluster.submit_load_batch(node, MAX_TRANSFER_COUNT)));
        }
        Ok(())
    })?;
    assert_eq!(operations.len(), 3);
    operations.into_iter().for_each(|operation| _ = cluster.get_receipt(operation));
    assert_eq!(report.view_change_count, 0, "{report}");
    assert_eq!(report.total.receipt_count, report.total.submitted_count, "{report}");
    assert!(report.total.latencies.p99_us < max_p99_ms * MILLISECOND_US, "{report}");
    Ok(())
}

#[test]
fn large_batches_commit_beside_small_ones_on_100_mbit_s() -> TestResult {
    check_large_batches(
        LoadOptions { voter_count: 16, batches_per_s: 50, duration_s: 4, ..LoadOptions::default() },
        250,
    )
}

#[test]
fn large_batches_commit_beside_small_ones_on_10_mbit_s() -> TestResult {
    let options = LoadOptions { voter_count: 10, link_mbit_s: Some(10), ..LoadOptions::default() };
    check_large_batches(LoadOptions { batches_per_s: 20, duration_s: 18, ..options }, 500)
}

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
