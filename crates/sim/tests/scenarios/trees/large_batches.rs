//! Large batches with trees, which a leaf hands off to a hub, and which spread from there ahead of their block.

use std::collections::VecDeque;

use meridel_adversary::Behavior;
use meridel_replica::Message;
use meridel_sim::{
    Cluster, Envelope, LoadOptions, MILLISECOND_US, NodeIndex, RuleAction, SECOND_US, Violation, get_bank,
    get_secrets,
};
use meridel_types::{Batch, ErrorCode, KeyRole, MAX_TRANSFER_COUNT, MotionAction, ProvenKey};

use crate::{forgery::*, support::*};

const VOTER_COUNT: usize = 13;

fn build_options(link_mbit_s: u64) -> LoadOptions {
    let link_mbit_s = Some(link_mbit_s);
    LoadOptions { voter_count: VOTER_COUNT, link_mbit_s, batches_per_s: 3, ..LoadOptions::default() }
}

fn start_tree_cluster(link_mbit_s: u64) -> Result<Cluster, Violation> {
    let options = LoadOptions { hub_count: Some(4), ..build_options(link_mbit_s) };
    let mut cluster = options.build_cluster();
    cluster.start_and_warm_up()?;
    Ok(cluster)
}

#[test]
fn the_largest_batch_through_every_node_commits_on_10_mbit_s_and_delays_no_small_one() -> TestResult {
    let mut cluster = start_tree_cluster(10)?;
    let item = build_padding_batch(&cluster, 0, "large", MAX_TRANSFER_COUNT);
    let mut operations = vec![cluster.submit_once(0, item.clone())];
    let other = cluster.submit_once(5, build_padding_batch(&cluster, 5, "other", MAX_TRANSFER_COUNT));
    let report =
        cluster.run_load(&LoadOptions { duration_s: 25, ..build_options(10) }, |cluster, second| {
            // A waiting client asks one further node in each second.
            operations.extend((second < 12).then(|| cluster.submit_once(1 + second as usize, item.clone())));
            Ok(())
        })?;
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
    let mut cluster = start_tree_cluster(10)?;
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
        let mut cluster = start_tree_cluster(100)?;
        let (view, faulty_nodes) = (cluster.get_status(0).view, cluster.list_followers()[1..4].to_vec());
        cluster.add_rule(RuleAction::Drop, move |envelope| {
            faulty_nodes.contains(&envelope.sender)
                && (matches!(envelope.message, Message::Chunks(_))
                    || !is_serving_nothing && matches!(envelope.message, Message::ChunkRequest(_)))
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
fn a_chain_of_large_and_other_batches_commits_in_order_also_from_an_observer() -> TestResult {
    for excluded_nodes in [&[][..], &[12]] {
        let mut cluster = start_tree_cluster(1_000)?;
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
    let mut cluster = start_tree_cluster(10)?;
    let handoff = build_handoff(0, [build_padding_batch(&cluster, 12, "large", MAX_TRANSFER_COUNT)]);
    cluster.inject_copies(12, &[cluster.get_leader()], &handoff);
    let report = cluster.run_load(&LoadOptions { duration_s: 5, ..build_options(10) }, |_, _| Ok(()))?;
    assert_eq!(report.view_change_count, 0, "{report}");
    Ok(())
}

#[test]
fn a_leader_that_censors_only_large_batches_is_replaced() -> TestResult {
    for transfer_count in [200, 1_000] {
        let mut cluster = start_tree_cluster(100)?;
        let (leader, view) = (cluster.get_leader(), cluster.get_status(0).view);
        cluster.add_rule(RuleAction::Drop, move |envelope| {
            envelope.recipient == leader
                && matches!(envelope.message, Message::Chunks(_) | Message::Handoff { .. })
        });
        let operation = cluster.submit_once(12, build_padding_batch(&cluster, 12, "large", transfer_count));
        cluster.wait_for_receipts(&[operation], 10 * SECOND_US)?;
        assert_eq!(cluster.get_status(0).view, view + 1);
    }
    Ok(())
}

#[test]
fn a_large_batch_does_not_outlive_its_payment_key() -> TestResult {
    // The key is replaced at the start of the downloads, and near their middle.
    for delay_us in [100 * MILLISECOND_US, SECOND_US] {
        let mut cluster = start_tree_cluster(10)?;
        let item = build_padding_batch(&cluster, 12, "large", 6_000);
        let operation = cluster.submit_once(12, item);
        cluster.run_for(delay_us)?;
        let (bank, role) = (get_bank(12), KeyRole::Payment);
        let key =
            ProvenKey::new(bank, role, &get_secrets(12, 1, cluster.config.signature_scheme).payment_key);
        cluster.submit_motion(0, MotionAction::ReplaceKey { bank, role, key });
        cluster.run_for(20 * SECOND_US)?;
        assert_eq!(cluster.find_error_code(operation), Some(ErrorCode::Unavailable));
        assert_eq!((cluster.list_batch_ids().len(), cluster.sum_counter("invalid_blocks")), (0, 0));
        let retry = cluster.submit_once(12, build_padding_batch(&cluster, 12, "large", 6_000));
        cluster.wait_for_receipts(&[retry], 20 * SECOND_US)?;
    }
    Ok(())
}

#[test]
fn a_leader_that_equivocates_on_a_large_batch_is_excluded() -> TestResult {
    let mut cluster = start_tree_cluster(100)?;
    let leader = cluster.get_leader();
    cluster.set_behavior(leader, Behavior::EquivocatingLeader);
    let operation = cluster.submit_once(12, build_padding_batch(&cluster, 12, "large", 1_000));
    cluster.wait_for_receipts(&[operation], 5 * SECOND_US)?;
    cluster.wait_until("the leader is excluded", |cluster| !cluster.is_voter(leader))
}

#[test]
fn false_references_chunks_and_cuts_stop_no_batch() -> TestResult {
    let options = LoadOptions { transfer_count: 2_000, duration_s: 2, drain_s: 20, ..build_options(100) };
    for (kind, filter) in [("lane_data", "truncate"), ("lane_data", "distort"), ("proposal", "truncate")] {
        // The three faulty voters lead in turn, or follow.
        for first_offset in [0, 1] {
            let strategy = serde_json::json!({
                "placement": {"voter_percent": 100, "first_offset": first_offset, "stride": 1, "excluded_percent": 0},
                "budget_mbit_s": 10,
                "rules": [{"action": {"outgoing": {"kind": kind, "filter": filter}}}],
            });
            let mut cluster = start_tree_cluster(100)?;
            cluster.set_strategy(&serde_json::from_value(strategy).unwrap())?;
            let report = cluster.run_load(&options, |_, _| Ok(()))?;
            assert_eq!(
                report.total.receipt_count, report.total.submitted_count,
                "{kind} {filter} {first_offset}: {report}"
            );
        }
    }
    Ok(())
}

/// See journal/bugs/censored-observer.md.
#[test]
fn an_observers_large_batch_passes_a_censoring_leader() {
    check_censored_observer(meridel_sim::PROGRESS_TIMEOUT_US).unwrap();
}

fn check_censored_observer(limit_us: u64) -> TestResult {
    let mut cluster = start_tree_cluster(100)?;
    cluster.exclude_members(&[12])?;
    let leader = cluster.get_leader();
    cluster.add_rule(RuleAction::Drop, move |envelope| envelope.sender == 12 && envelope.recipient == leader);
    let operation = cluster.submit_once(12, build_padding_batch(&cluster, 12, "large", 1_000));
    cluster.wait_for_receipts(&[operation], limit_us)
}

#[test]
fn large_batches_on_slow_links_leave_room_for_blocks() -> TestResult {
    check_large_batches_on_slow_links(7, 2, 4, 0)?;
    check_large_batches_on_slow_links(13, 10, 6, 0)
}

/// See journal/bugs/staged-batches-fill-links.md.
#[test]
fn a_voter_that_still_downloads_large_batches_refuses_no_client() {
    for seed in [1, 4, 7, 13, 14, 15, 17, 18, 22] {
        check_large_batches_on_slow_links(7, 2, 4, seed).unwrap();
        check_large_batches_on_slow_links(13, 10, 6, seed).unwrap();
    }
}

fn check_large_batches_on_slow_links(
    voter_count: usize,
    link_mbit_s: u64,
    batch_count: usize,
    seed: u64,
) -> TestResult {
    let options = LoadOptions {
        voter_count,
        hub_count: Some(4),
        batches_per_s: 10,
        duration_s: 25,
        seed,
        ..build_options(link_mbit_s)
    };
    let mut cluster = options.build_cluster();
    cluster.start_and_warm_up()?;
    let operations = Vec::from_iter((1..=batch_count).map(|node| {
        cluster.submit_once(node, build_padding_batch(&cluster, node, "large", MAX_TRANSFER_COUNT))
    }));
    let report = cluster.run_load(&options, |_, _| Ok(()))?;
    assert_eq!(
        report.total.receipt_count, report.total.submitted_count,
        "small batches are refused: {report}"
    );
    assert!(report.total.latencies.max_us < 2 * SECOND_US, "{report}");
    cluster.wait_for_receipts(&operations, 300 * SECOND_US / link_mbit_s)
}

#[test]
fn a_large_batch_needs_no_connection_to_the_leader() -> TestResult {
    for transfer_count in [200, 1_000] {
        let mut cluster = start_tree_cluster(100)?;
        cluster.set_cut(12, cluster.get_leader(), true);
        cluster.run_for(3 * SECOND_US)?;
        let operation = cluster.submit_once(12, build_padding_batch(&cluster, 12, "large", transfer_count));
        let options = LoadOptions { batches_per_s: 20, duration_s: 5, ..build_options(100) };
        cluster.run_load(&options, |_, _| Ok(()))?;
        cluster.wait_for_receipts(&[operation], 5 * SECOND_US)?;
    }
    Ok(())
}

#[test]
fn an_origin_does_not_blame_the_leader_for_its_own_slow_upload() -> TestResult {
    let hub_count = Some(4);
    let options = LoadOptions { hub_count, slow_nodes: vec![12], slow_link_mbit_s: 1, ..build_options(100) };
    let mut cluster = options.build_cluster();
    cluster.start_and_warm_up()?;
    let view = cluster.get_status(0).view;
    let operation = cluster.submit_once(12, build_padding_batch(&cluster, 12, "large", MAX_TRANSFER_COUNT));
    cluster.wait_for_receipts(&[operation], 25 * SECOND_US)?;
    assert_eq!(cluster.get_status(0).view, view);
    Ok(())
}

/// Requires a receipt within `limit_us` for a batch of a node whose messages share one queue of `bytes_per_s`.
/// Returns the number of view changes.
fn check_slow_origin(bytes_per_s: u64, transfer_count: usize, limit_us: u64) -> Result<u64, Violation> {
    const ORIGIN: NodeIndex = 6;
    const STEP_US: u64 = 5 * MILLISECOND_US;
    const HEADER_BYTES: u64 = 100;
    let options = LoadOptions { voter_count: 7, hub_count: Some(4), ..build_options(100) };
    let mut cluster = options.build_cluster();
    cluster.start_and_warm_up()?;
    let (view, mut queue) = (cluster.get_status(0).view, VecDeque::<(u64, Envelope)>::new());
    let operation =
        cluster.submit_once(ORIGIN, build_padding_batch(&cluster, ORIGIN, "large", transfer_count));
    // It starts the leader's term.
    cluster.submit_batch(0, "small");
    while cluster.find_response(operation).is_none() && cluster.get_wait_us(operation) <= limit_us {
        let rule = cluster.add_rule(RuleAction::Hold, |envelope| envelope.sender == ORIGIN);
        cluster.run_for(STEP_US)?;
        let now_us = cluster.get_time_us();
        for envelope in cluster.take_rule(rule) {
            let start_us = queue.back().map_or(now_us - STEP_US, |(end_us, _)| *end_us);
            let byte_count = envelope.message.compute_encoded_length() as u64 + HEADER_BYTES;
            queue.push_back((start_us + byte_count * SECOND_US / bytes_per_s, envelope));
        }
        while let Some((_, envelope)) = queue.pop_front_if(|(end_us, _)| *end_us <= now_us) {
            cluster.inject_message(envelope);
        }
    }
    cluster.wait_for_receipts(&[operation], limit_us)?;
    Ok(cluster.get_status(0).view - view)
}

#[test]
fn a_batch_whose_upload_outlasts_a_view_commits_in_the_next_one() -> TestResult {
    assert_eq!(check_slow_origin(62_500, MAX_TRANSFER_COUNT, 45 * SECOND_US)?, 1);
    Ok(())
}

/// One copy takes 38 s. See journal/bugs/slow-origin-never-commits.md.
#[test]
fn a_slow_origin_uploads_its_batch_once() {
    check_slow_origin(45_000, MAX_TRANSFER_COUNT, 60 * SECOND_US).unwrap();
}

#[test]
fn a_download_goes_on_although_its_fragments_are_over_a_second_apart() -> TestResult {
    assert_eq!(check_slow_origin(30_000, 1_000, 12 * SECOND_US)?, 0);
    Ok(())
}
