//! Batches with a predecessor, which spread over lanes and so reach the leader out of order.

use meridel_replica::Message;
use meridel_sim::{
    Cluster, ClusterConfig, LoadOptions, MILLISECOND_US, NodeIndex, OperationId, Retry, RuleAction,
    SECOND_US, Violation,
};
use meridel_types::{Batch, ErrorCode, Item, api::Request};

use crate::{forgery::*, support::*};

/// Returns a batch of bank 0 with ten transfers.
fn build_link(cluster: &Cluster, index: usize, is_chained: bool) -> Item {
    let mut batch = cluster.build_batch(0, &format!("link-{index}"), 1);
    batch.transfers = vec![batch.transfers.remove(0); 10];
    batch.predecessor =
        index.checked_sub(1).filter(|_| is_chained).map(|previous| format!("link-{previous}"));
    cluster.sign_batch(batch)
}

fn assert_order(cluster: &Cluster, operations: &[OperationId]) {
    assert!(operations.iter().map(|&operation| cluster.get_receipt(operation).position).is_sorted());
}

/// Returns the time that a burst through node 0 takes on five sites. `faulty_carriers` drop their handoffs.
fn measure_burst_us(is_chained: bool, faulty_carriers: &'static [NodeIndex]) -> Result<u64, Violation> {
    const BATCH_COUNT: usize = 2_000;
    let mut cluster = LoadOptions { voter_count: 16, ..LoadOptions::default() }.build_cluster();
    cluster.start_and_warm_up()?;
    cluster.add_rule(RuleAction::Drop, |envelope| {
        faulty_carriers.contains(&envelope.recipient) && matches!(envelope.message, Message::Handoff { .. })
    });
    let (start_us, view, mut operations) = (cluster.get_time_us(), cluster.get_status(0).view, Vec::new());
    for index in 0..BATCH_COUNT {
        operations.push(cluster.submit_once(0, build_link(&cluster, index, is_chained)));
        cluster.run_for(200)?;
    }
    cluster.wait_for_receipts(&operations, 5 * SECOND_US)?;
    assert!(cluster.get_counter(0, "handoffs") > BATCH_COUNT as u64 / 2, "the burst stayed in one lane");
    assert_eq!(cluster.get_status(0).view, view);
    if is_chained {
        assert_order(&cluster, &operations);
    }
    Ok(cluster.get_time_us() - start_us)
}

#[test]
fn a_chain_over_many_lanes_runs_as_fast_as_unchained_batches() -> TestResult {
    let (unchained_us, chained_us) = (measure_burst_us(false, &[])?, measure_burst_us(true, &[])?);
    assert!(
        chained_us < unchained_us * 5 / 4,
        "{chained_us} us with predecessors, {unchained_us} us without"
    );
    Ok(())
}

#[test]
fn a_chain_passes_carriers_that_drop_its_links() -> TestResult {
    let (unchained_us, chained_us) =
        (measure_burst_us(false, &[5, 10, 11])?, measure_burst_us(true, &[5, 10, 11])?);
    assert!(chained_us < 2 * unchained_us, "{chained_us} us with predecessors, {unchained_us} us without");
    Ok(())
}

#[test]
fn a_successor_that_a_block_has_skipped_commits_in_the_block_of_its_predecessor() -> TestResult {
    let mut cluster = start_cluster(4, 1)?;
    let [origin, carrier, _] = cluster.list_followers()[..] else { unreachable!() };
    cluster.inject_copies(
        origin,
        &[carrier],
        &build_handoff(0, [2, 1].map(|index| build_link(&cluster, index, true))),
    );
    cluster.wait_until("a block has skipped both", |cluster| {
        cluster.get_counter(origin, "skipped_batches") == 2
    })?;
    let operation = cluster.submit_item(origin, build_link(&cluster, 0, true));
    cluster.wait_for_responses()?;
    assert_eq!(cluster.get_receipt(operation).certificate.header.ledger.size, 3);
    assert_eq!(cluster.list_batch_ids(), ["link-0", "link-1", "link-2"]);
    Ok(())
}

#[test]
fn a_chain_whose_first_batch_never_arrives_is_refused_without_a_view_change() -> TestResult {
    let mut cluster = start_cluster(4, 1)?;
    let view = cluster.get_status(0).view;
    let operations = [1, 2, 3].map(|index| cluster.submit_once(0, build_link(&cluster, index, true)));
    cluster.run_for(SECOND_US)?;
    assert_eq!(operations.map(|id| cluster.find_error_code(id)), [Some(ErrorCode::PredecessorMissing); 3]);
    let status = cluster.get_status(0);
    assert_eq!((status.view, status.mempool_count), (view, 0));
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
