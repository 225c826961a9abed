//! A low `target_block_bytes` without lanes.

use meridel_replica::VoteRouting;
use meridel_sim::{Cluster, LoadOptions, MILLISECOND_US, OperationId, PROGRESS_TIMEOUT_US, Violation};

use crate::support::*;

const VOTER_COUNT: usize = 29;

fn start_with_small_blocks() -> Result<Cluster, Violation> {
    let options = LoadOptions {
        voter_count: VOTER_COUNT,
        vote_routing: Some(VoteRouting::Relays),
        site_count: 1,
        link_mbit_s: Some(10),
        ..LoadOptions::default()
    };
    let mut config = options.build_config();
    (config.settings.window, config.settings.target_block_bytes) = (Some(1), 2_000);
    let mut cluster = options.build_cluster_from(config);
    cluster.start_and_warm_up()?;
    Ok(cluster)
}

/// Submits `batch_count` batches of 1 kB at one follower, and returns them with the other followers.
fn submit_burst(cluster: &mut Cluster, batch_count: usize) -> (Vec<OperationId>, Vec<usize>) {
    let mut followers = cluster.list_followers();
    let origin = followers.swap_remove(VOTER_COUNT / 2);
    (Vec::from_iter((0..batch_count).map(|_| cluster.submit_load_batch(origin, 20))), followers)
}

#[test]
fn a_burst_at_the_start_of_a_lasting_overload_is_answered_in_time() -> TestResult {
    let mut cluster = start_with_small_blocks()?;
    let (operations, senders) = submit_burst(&mut cluster, 60);
    for &sender in senders.iter().cycle().take((PROGRESS_TIMEOUT_US / MILLISECOND_US) as usize) {
        cluster.submit_load_batch(sender, 1);
        cluster.run_for(MILLISECOND_US)?;
    }
    let waiting = operations.iter().filter(|operation| cluster.find_response(**operation).is_none());
    assert_eq!(waiting.count(), 0, "batches of the burst have neither a receipt nor a refusal");
    Ok(())
}

#[test]
fn a_burst_of_twenty_blocks_commits_on_an_idle_ledger() -> TestResult {
    let mut cluster = start_with_small_blocks()?;
    let (operations, _) = submit_burst(&mut cluster, 40);
    cluster.wait_for_receipts(&operations, 1_500 * MILLISECOND_US)
}

/// The first windows of all origins hold 230 of these batches of 9 kB, which could not be refused any more.
#[test]
fn an_origin_keeps_at_most_one_large_batch_waiting_behind_small_blocks() -> TestResult {
    let mut cluster = start_with_small_blocks()?;
    let operations =
        Vec::from_iter((0..8 * VOTER_COUNT).map(|index| cluster.submit_load_batch(index % VOTER_COUNT, 220)));
    cluster.run_for(PROGRESS_TIMEOUT_US)?;
    let waiting = operations.iter().filter(|operation| cluster.find_response(**operation).is_none());
    let waiting_count = waiting.count();
    assert!(
        waiting_count <= VOTER_COUNT,
        "{waiting_count} large batches have neither a receipt nor a refusal"
    );
    Ok(())
}
