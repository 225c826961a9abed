//! Batches that take their owner's second lane.

use std::sync::Arc;

use meridel_replica::{Message, SizeClass};
use meridel_sim::{
    Capacity, Cluster, ClusterConfig, LoadOptions, MILLISECOND_US, NodeIndex, PROGRESS_TIMEOUT_US,
    RuleAction, SECOND_US, Violation,
};
use meridel_types::{MAX_TRANSFER_COUNT, SignatureScheme, api::Response};

use crate::{fault_cases::Editor, forgery::*, support::*};

const LEADER: NodeIndex = 2;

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

/// Any change to the replica alters each run, so the issue counts as fixed once all seeds pass. See journal/entry-chains.md.
#[test]
#[should_panic(expected = "assertion `left == right` failed: second submitted")]
fn known_issue_a_large_batch_that_spreads_within_a_second_stops_slower_voters() {
    let options = LoadOptions { voter_count: 10, link_mbit_s: Some(10), ..LoadOptions::default() };
    for seed in (10..=300).step_by(10) {
        check_large_batches(LoadOptions { batches_per_s: 20, duration_s: 18, seed, ..options.clone() }, 500)
            .unwrap();
    }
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
    assert!(cluster.sum_counter("skipped_batches") > 0, "only one lane has carried the batch");
    assert_eq!(cluster.get_status(leader).counters.get("throttled_peers"), None);
    Ok(())
}

#[test]
fn a_large_batch_passes_the_least_credit_and_delays_no_small_batch_of_its_bank() -> TestResult {
    let options = LoadOptions { voter_count: 7, ..LoadOptions::default() };
    let mut cluster = options.build_cluster();
    let remove_credit = |message: &mut Message| {
        if let Message::Cut(cut) = message {
            Arc::make_mut(cut).credit_bytes = 0;
        }
    };
    cluster.set_interceptor(LEADER, Box::new(Editor(remove_credit)));
    cluster.start_and_warm_up()?;
    let large = cluster.submit_once(0, build_padding_batch(&cluster, 0, "large", MAX_TRANSFER_COUNT));
    cluster.run_for(100 * MILLISECOND_US)?;
    let small = cluster.submit_batch(0, "small");
    cluster.wait_for_receipts(&[small], 250 * MILLISECOND_US)?;
    cluster.wait_for_receipts(&[large], PROGRESS_TIMEOUT_US)?;
    assert_eq!(cluster.list_batch_ids(), ["small", "large"]);
    assert_eq!(cluster.get_leader(), LEADER);
    Ok(())
}

/// Returns 13 members, of which `faulty_nodes` run correct replicas, and `excluded_nodes` have no vote.
fn start_wide_cluster(
    faulty_nodes: &[NodeIndex],
    excluded_nodes: &[NodeIndex],
) -> Result<Cluster, Violation> {
    let config = ClusterConfig {
        max_latency_us: 20 * MILLISECOND_US,
        capacity: Capacity::new(Some(1_000)),
        ..ClusterConfig::new(13, 3)
    };
    let mut cluster = start_default_cluster(config, faulty_nodes)?;
    cluster.exclude_members(excluded_nodes)?;
    cluster.run_for(SECOND_US)?;
    Ok(cluster)
}

fn check_dropped_handoffs(origin: NodeIndex, excluded_nodes: &[NodeIndex], batch_count: usize) -> TestResult {
    const CARRIERS: [NodeIndex; 2] = [0, 1];
    for transfer_count in [1_000, MAX_TRANSFER_COUNT] {
        let mut cluster = start_wide_cluster(&CARRIERS, excluded_nodes)?;
        let is_dropped = |envelope: &meridel_sim::Envelope| {
            CARRIERS.contains(&envelope.recipient) && matches!(envelope.message, Message::Handoff { .. })
        };
        let dropped_count = cluster.count_messages(is_dropped);
        cluster.add_rule(RuleAction::Drop, is_dropped);
        let operations = Vec::from_iter((0..batch_count).map(|index| {
            cluster.submit_once(
                origin,
                build_padding_batch(&cluster, origin, &format!("b{index}"), transfer_count),
            )
        }));
        cluster.wait_for_receipts(&operations, PROGRESS_TIMEOUT_US)?;
        assert!(dropped_count.get() > 0, "no faulty carrier was chosen");
    }
    Ok(())
}

#[test]
fn carriers_that_drop_handoffs_cannot_hold_up_the_large_batches_of_a_voter() -> TestResult {
    check_dropped_handoffs(7, &[], 3)
}

#[test]
fn carriers_that_drop_handoffs_cannot_hold_up_the_large_batch_of_an_observer() -> TestResult {
    check_dropped_handoffs(12, &[12], 1)
}

#[test]
fn closed_connections_do_not_lengthen_the_wait_for_a_dropped_handoff() -> TestResult {
    const ORIGIN: NodeIndex = 12;
    let mut cluster = start_wide_cluster(&[], &[ORIGIN])?;
    let is_handoff = |envelope: &meridel_sim::Envelope| matches!(envelope.message, Message::Handoff { .. });
    let dropped_count = cluster.count_messages(is_handoff);
    let rule = cluster.add_rule(RuleAction::Drop, is_handoff);
    let operation = cluster.submit_once(ORIGIN, build_padding_batch(&cluster, ORIGIN, "large", 100));
    while dropped_count.get() < 10 {
        for is_cut in [true, false] {
            cluster.set_partition(&[ORIGIN], is_cut);
            cluster.run_for(100 * MILLISECOND_US)?;
        }
    }
    cluster.remove_rule(rule);
    cluster.wait_for_receipts(&[operation], cluster.get_wait_us(operation) + 2 * SECOND_US)
}

#[test]
fn no_member_can_hold_up_a_large_batch_with_handoffs_and_parts_of_its_own() -> TestResult {
    const ATTACKER: NodeIndex = 12;
    const ORIGIN: NodeIndex = 0;
    /// The debtor submits through `ORIGIN`, as when its own node is down.
    const DEBTOR: NodeIndex = 11;
    for excluded_nodes in [&[][..], &[ATTACKER]] {
        let mut cluster = start_wide_cluster(&[ATTACKER], excluded_nodes)?;
        let (item, others) =
            (build_padding_batch(&cluster, DEBTOR, "large", 1_000), Vec::from_iter(0..ATTACKER));
        // The start of the very batch, whose end never follows.
        let mut part = build_lane_data(SizeClass::Large, [item.clone()]);
        part.bytes.truncate(1_000);
        part.epoch = cluster.get_epoch();
        cluster.inject_copies(ATTACKER, &others, &Message::LaneData(part.into()));
        let mut operation = None;
        for index in 0..30 {
            let padding = build_padding_batch(&cluster, ATTACKER, &format!("padding-{index}"), 1_000);
            cluster.inject_copies(ATTACKER, &[ORIGIN], &build_handoff(cluster.get_epoch(), [padding]));
            operation =
                operation.or_else(|| (index == 10).then(|| cluster.submit_once(ORIGIN, item.clone())));
            cluster.run_for(2_500)?;
        }
        cluster.wait_for_receipts(operation.as_slice(), PROGRESS_TIMEOUT_US)?;
        let position = cluster.get_receipt(operation.unwrap()).position;
        assert!(position < 10, "the batch waits for {position} entries");
    }
    Ok(())
}

#[test]
fn an_owner_that_withdraws_an_acknowledged_large_batch_costs_no_view() -> TestResult {
    const OWNER: NodeIndex = 12;
    let mut cluster = start_wide_cluster(&[OWNER], &[])?;
    (0..OWNER).for_each(|node| cluster.set_capacity(node, Capacity::new(Some(100))));
    let (view, mut followers) = (cluster.get_status(0).view, cluster.list_followers());
    followers.retain(|node| *node != OWNER);
    cluster.submit_once(OWNER, build_padding_batch(&cluster, OWNER, "large", MAX_TRANSFER_COUNT));
    let (_, rule) = hold_next_cut(&mut cluster)?;
    cluster.isolate_nodes(&[OWNER]);
    cluster.inject_copies(
        OWNER,
        &followers,
        &Message::LaneData(build_lane_data(SizeClass::Large, []).into()),
    );
    cluster.remove_rule(rule);
    let operation = cluster.submit_batch(0, "small");
    cluster.wait_for_receipts(&[operation], 500 * MILLISECOND_US)?;
    assert_eq!(cluster.get_status(0).view, view);
    Ok(())
}

#[test]
fn an_outage_does_not_delay_later_large_batches() -> TestResult {
    for load_interval_us in [None, Some(100 * MILLISECOND_US)] {
        let mut cluster = start_default_cluster(ClusterConfig::new(4, 1), &[])?;
        // Each outage can change the leader, and only one that ran has timed a block through it.
        for outage_index in 0..2 {
            let leader = cluster.get_leader();
            let paused_nodes = [2, 3].map(|offset| (leader + offset) % 4);
            paused_nodes.iter().for_each(|&node| cluster.pause_node(node));
            cluster.submit_batch(leader, &format!("small-{outage_index}"));
            cluster.run_for(3_500 * MILLISECOND_US)?;
            paused_nodes.iter().try_for_each(|&node| cluster.resume_node(node))?;
            cluster.wait_for_responses()?;
            cluster.set_load(load_interval_us);
            for index in 0..3 {
                let item =
                    build_padding_batch(&cluster, 0, &format!("{outage_index}-{index}"), MAX_TRANSFER_COUNT);
                let operation = cluster.submit_once(0, item);
                cluster.wait_for_receipts(&[operation], 2 * SECOND_US)?;
            }
            cluster.set_load(None);
            cluster.run_for(SECOND_US)?;
        }
    }
    Ok(())
}

#[test]
fn a_large_batch_is_not_repeated_while_a_slow_uplink_sends_it() -> TestResult {
    let mut cluster = start_default_cluster(ClusterConfig::new(7, 2), &[])?;
    let node = cluster.list_followers()[0];
    cluster.set_capacity(node, Capacity { uplink_mbit_s: Some(1), ..cluster.get_capacity(node) });
    let operation = cluster.submit_load_batch(node, MAX_TRANSFER_COUNT / 2);
    // Its six copies take 10 s.
    cluster.wait_for_receipts(&[operation], 20 * SECOND_US)?;
    assert_eq!(cluster.get_counter(node, "handoffs"), 0);
    Ok(())
}

#[test]
fn a_node_with_a_full_lane_hands_off_a_large_batch_only_if_no_lane_carries_it() -> TestResult {
    for is_copy in [true, false] {
        let config = ClusterConfig { capacity: Capacity::new(Some(2)), ..ClusterConfig::new(7, 2) };
        let mut cluster = start_default_cluster(config, &[])?;
        let (origin, node) = (cluster.list_followers()[0], cluster.list_followers()[1]);
        let [first, other, own] = [(origin, "first"), (origin, "other"), (node, "own")]
            .map(|(debtor, batch_id)| build_padding_batch(&cluster, debtor, batch_id, 1_000));
        let mut operations = vec![cluster.submit_item(origin, first.clone()), cluster.submit_item(node, own)];
        cluster.run_for(500 * MILLISECOND_US)?;
        operations.push(cluster.submit_item(node, if is_copy { first } else { other }));
        cluster.wait_for_receipts(&operations, 20 * SECOND_US)?;
        assert_eq!(cluster.get_counter(node, "handoffs") == 0, is_copy);
    }
    Ok(())
}

/// A client asks further nodes after at most 4 s. See journal/bugs/large-batch-copies.md.
#[test]
fn the_nodes_that_a_client_asks_do_not_send_a_large_batch_again() {
    let config = ClusterConfig { capacity: Capacity::new(Some(1)), ..ClusterConfig::new(7, 2) };
    let mut cluster = start_default_cluster(config, &[]).unwrap();
    let (leader, followers) = (cluster.get_leader(), cluster.list_followers());
    let item = build_padding_batch(&cluster, followers[0], "large", MAX_TRANSFER_COUNT / 4);
    let received_bytes = cluster.sum_messages(move |envelope| match &envelope.message {
        Message::LaneData(data) if envelope.recipient == leader => data.bytes.len(),
        Message::Chunks(chunks) if envelope.recipient == leader => chunks.bytes.len(),
        _ => 0,
    });
    let operation = cluster.submit_item(followers[0], item.clone());
    cluster.run_for(4 * SECOND_US).unwrap();
    followers[1..3].iter().for_each(|&node| _ = cluster.submit_item(node, item.clone()));
    cluster.wait_for_receipts(&[operation], 200 * SECOND_US).unwrap();
    let copy_count = received_bytes.get() / item.compute_encoded_length();
    assert!(copy_count == 1, "the leader has received {copy_count} copies of one batch");
}

/// See journal/bugs/large-window-collapse.md.
#[test]
fn saturated_processors_do_not_slow_large_batches_on_idle_links() {
    let options = LoadOptions {
        voter_count: 7,
        site_count: 1,
        link_mbit_s: None,
        processor_cost_percent: 1_600,
        ..LoadOptions::default()
    };
    let config = ClusterConfig { signature_scheme: SignatureScheme::Bls12381, ..options.build_config() };
    let mut cluster = options.build_cluster_from(config);
    cluster.start_and_warm_up().unwrap();
    let (mut small_operations, mut large_operations) = (Vec::new(), Vec::new());
    // 50 small batches and 10 of 48 kB in each second, and then only the small ones.
    for index in 0..450 {
        let operation = cluster.submit_load_batch(index % 7, 2);
        if index < 200 {
            small_operations.push(operation);
            if index % 5 == 0 {
                let item = build_padding_batch(&cluster, index % 7, &format!("large-{index}"), 290);
                large_operations.push(cluster.submit_once(index % 7, item));
            }
        }
        cluster.run_for(20 * MILLISECOND_US).unwrap();
    }
    cluster.wait_for_receipts(&small_operations, PROGRESS_TIMEOUT_US).unwrap();
    let has_receipt = |operation| matches!(cluster.find_response(operation), Some(Response::Receipt(_)));
    let missing_count = large_operations.iter().filter(|&&operation| !has_receipt(operation)).count();
    assert!(missing_count == 0, "{missing_count} of 40 large batches have no receipt after 5 s");
}

/// Unlike its peers, the owner has no late ticks that would explain the delays of its packets.
#[test]
fn an_idle_owner_among_saturated_peers_gets_its_large_batches_ordered() -> TestResult {
    const OWNER: usize = 6;
    let options = LoadOptions {
        voter_count: 7,
        site_count: 1,
        link_mbit_s: None,
        processor_cost_percent: 1_600,
        ..LoadOptions::default()
    };
    let config = ClusterConfig { signature_scheme: SignatureScheme::Bls12381, ..options.build_config() };
    let mut cluster = options.build_cluster_from(config);
    cluster.set_capacity(OWNER, meridel_sim::Capacity::new(None));
    cluster.start_and_warm_up()?;
    let (mut operations, mut index) = (Vec::new(), 0);
    // 50 small batches in each second, and in the first four also 240 kB of large ones.
    while index < 200 || (index < 700 && operations.iter().any(|id| cluster.find_response(*id).is_none())) {
        cluster.submit_load_batch(index % 7, 2);
        if index < 200 && index % 10 == 0 {
            let item = build_padding_batch(&cluster, OWNER, &format!("large-{index}"), 290);
            operations.push(cluster.submit_once(OWNER, item));
        }
        cluster.run_for(20 * MILLISECOND_US)?;
        index += 1;
    }
    // At 12 kB/s they would take 80 s.
    assert!(index < 700, "a large batch has no answer while the peers are saturated");
    operations.into_iter().for_each(|operation| _ = cluster.get_receipt(operation));
    Ok(())
}
