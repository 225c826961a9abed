//! Large batches without lanes, which spread ahead of their block.

use meridel_replica::{Inventory, Message, StagingMessage, VoteRouting};
use meridel_sim::{Cluster, Envelope, LoadOptions, MILLISECOND_US, RuleAction, SECOND_US, Violation};
use meridel_types::{Batch, MAX_TRANSFER_COUNT};

use crate::{forgery::*, support::*};

const VOTER_COUNT: usize = 13;

fn build_options(link_mbit_s: u64) -> LoadOptions {
    let link_mbit_s = Some(link_mbit_s);
    LoadOptions { voter_count: VOTER_COUNT, link_mbit_s, batches_per_s: 3, ..LoadOptions::default() }
}

fn start_relayed_cluster(link_mbit_s: u64) -> Result<Cluster, Violation> {
    let options = LoadOptions { vote_routing: Some(VoteRouting::Relays), ..build_options(link_mbit_s) };
    let mut cluster = options.build_cluster();
    cluster.start_and_warm_up()?;
    Ok(cluster)
}

fn is_response(envelope: &Envelope) -> bool {
    match &envelope.message {
        Message::Staging(message) => matches!(**message, StagingMessage::Response(_)),
        message => matches!(message, Message::Fragment(_)),
    }
}

#[test]
fn the_largest_batch_through_every_node_commits_on_10_mbit_s_and_delays_no_small_one() -> TestResult {
    let mut cluster = start_relayed_cluster(10)?;
    let item = build_padding_batch(&cluster, 0, "large", MAX_TRANSFER_COUNT);
    let operations = Vec::from_iter(
        cluster.list_followers().into_iter().map(|node| cluster.submit_once(node, item.clone())),
    );
    let other = cluster.submit_once(5, build_padding_batch(&cluster, 5, "other", MAX_TRANSFER_COUNT));
    let report = cluster.run_load(&LoadOptions { duration_s: 25, ..build_options(10) }, |_, _| Ok(()))?;
    assert_eq!(
        (report.total.receipt_count, report.view_change_count),
        (report.total.submitted_count, 0),
        "{report}"
    );
    assert!(report.total.latencies.max_us < SECOND_US, "{report}");
    operations.into_iter().chain([other]).for_each(|operation| _ = cluster.get_receipt(operation));
    let most_bytes = (0..VOTER_COUNT).map(|node| cluster.get_usage(node).downlink_bytes).max();
    assert!(most_bytes < Some(5 << 20), "a node has received {most_bytes:?} bytes for two batches");
    Ok(())
}

#[test]
fn a_large_batch_outlasts_view_changes() -> TestResult {
    let mut cluster = start_relayed_cluster(10)?;
    let operation = cluster.submit_once(0, build_padding_batch(&cluster, 0, "large", MAX_TRANSFER_COUNT));
    for _ in 0..3 {
        cluster.run_for(3 * SECOND_US)?;
        cluster.crash_node(cluster.get_leader());
    }
    cluster.wait_for_receipts(&[operation], 30 * SECOND_US)
}

#[test]
fn voters_that_serve_or_download_nothing_cannot_stop_a_large_batch() -> TestResult {
    for is_serving_nothing in [true, false] {
        let mut cluster = start_relayed_cluster(100)?;
        let (view, faulty_nodes) = (cluster.get_status(0).view, cluster.list_followers()[1..4].to_vec());
        cluster.add_rule(RuleAction::Drop, move |envelope| {
            faulty_nodes.contains(&envelope.sender)
                && (is_response(envelope)
                    || !is_serving_nothing && matches!(envelope.message, Message::Staging(_)))
        });
        for index in 0..6 {
            let operation =
                cluster.submit_once(0, build_padding_batch(&cluster, 0, &format!("b{index}"), 1_000));
            cluster.wait_for_receipts(&[operation], 5 * SECOND_US)?;
        }
        assert_eq!(cluster.get_status(0).view, view);
    }
    Ok(())
}

#[test]
fn members_cannot_stop_a_large_batch_with_offers_that_they_never_serve() -> TestResult {
    let mut cluster = start_relayed_cluster(100)?;
    let (leader, followers) = (cluster.get_leader(), cluster.list_followers());
    for (index, &node) in std::iter::zip(0.., &followers[..3]) {
        let inventory = Inventory { held: Vec::new(), offered: vec![build_marker(index)] };
        cluster.inject_copies(node, &[leader], &StagingMessage::Inventory(inventory).into());
        cluster.add_rule(RuleAction::Drop, move |envelope| {
            envelope.sender == node && matches!(envelope.message, Message::Staging(_))
        });
    }
    let operation = cluster.submit_once(12, build_padding_batch(&cluster, 12, "large", 1_000));
    cluster.wait_for_receipts(&[operation], 5 * SECOND_US)
}

#[test]
fn a_chain_of_staged_and_other_batches_commits_in_order_also_from_an_observer() -> TestResult {
    for excluded_nodes in [&[][..], &[12]] {
        let mut cluster = start_relayed_cluster(1_000)?;
        cluster.exclude_members(excluded_nodes)?;
        cluster.run_for(2 * SECOND_US)?;
        let (mut operations, mut batch_ids) = (Vec::new(), Vec::<String>::new());
        for (index, transfer_count) in [100, 1_000, 100, 1, 1_000, 500].into_iter().enumerate() {
            let padding = get_batch(build_padding_batch(&cluster, 12, &format!("b{index}"), transfer_count));
            let batch = Batch { predecessor: batch_ids.last().cloned(), ..Batch::clone(&padding) };
            batch_ids.push(batch.batch_id.clone());
            operations.push(cluster.submit_once(12, cluster.sign_batch(batch)));
            cluster.run_for(20 * MILLISECOND_US)?;
        }
        cluster.wait_for_receipts(&operations, 5 * SECOND_US)?;
        assert_eq!(cluster.list_batch_ids(), batch_ids);
    }
    Ok(())
}

#[test]
fn a_member_cannot_end_a_view_with_the_handoff_of_a_large_batch() -> TestResult {
    let mut cluster = start_relayed_cluster(10)?;
    let handoff = build_handoff(0, [build_padding_batch(&cluster, 12, "large", MAX_TRANSFER_COUNT)]);
    cluster.inject_copies(12, &[cluster.get_leader()], &handoff);
    let report = cluster.run_load(&LoadOptions { duration_s: 5, ..build_options(10) }, |_, _| Ok(()))?;
    assert_eq!(report.view_change_count, 0, "{report}");
    Ok(())
}
