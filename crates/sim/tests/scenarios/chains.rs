//! Batches with a predecessor, which spread over lanes and so reach the leader out of order.

use meridel_replica::{Message, VoteRouting};
use meridel_sim::{
    Cluster, ClusterConfig, LoadOptions, MILLISECOND_US, NodeIndex, OperationId, Retry, RuleAction,
    SECOND_US, Violation,
};
use meridel_types::{Batch, ChainLink, ErrorCode, Item, api::Request};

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
fn a_steady_chain_stays_in_a_lane_whose_uplink_has_no_queue() -> TestResult {
    let mut cluster = LoadOptions { voter_count: 4, ..LoadOptions::default() }.build_cluster();
    cluster.start_and_warm_up()?;
    let (mut operations, mut ramp_count) = (Vec::new(), 0);
    for index in 0..3_000 {
        operations.push(cluster.submit_once(0, build_link(&cluster, index, true)));
        cluster.run_for(667)?;
        if index == 1_500 {
            ramp_count = cluster.get_counter(0, "handoffs");
        }
    }
    cluster.wait_for_receipts(&operations, SECOND_US)?;
    assert_order(&cluster, &operations);
    assert_eq!(cluster.get_counter(0, "handoffs"), ramp_count);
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

const ORIGIN: NodeIndex = 0;

/// The origins that learn of no skipped batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum OriginKind {
    WithoutLanes,
    Excluded,
}

const ORIGIN_KINDS: [OriginKind; 2] = [OriginKind::WithoutLanes, OriginKind::Excluded];

fn start_with_origin(kind: OriginKind) -> Result<Cluster, Violation> {
    let mut config = build_config(5, 1);
    if kind == OriginKind::WithoutLanes {
        config.settings.vote_routing = Some(VoteRouting::Relays);
    }
    let mut cluster = start_default_cluster(config, &[])?;
    if kind == OriginKind::Excluded {
        cluster.exclude_members(&[ORIGIN])?;
    }
    Ok(cluster)
}

fn build_sized_link(cluster: &Cluster, index: usize, transfer_count: usize) -> Item {
    let Item::Batch(link) = build_link(cluster, index, true) else { unreachable!() };
    let transfers = vec![link.transfers[0].clone(); transfer_count];
    cluster.sign_batch(Batch { transfers, ..(*link).clone() })
}

#[test]
fn a_missing_predecessor_and_a_cycle_are_refused_while_their_debtor_pays() -> TestResult {
    for kind in ORIGIN_KINDS {
        let mut cluster = start_with_origin(kind)?;
        let view = cluster.get_status(1).view;
        let cycle = [("x", "y"), ("y", "x")].map(|(batch_id, predecessor)| {
            let predecessor = Some(predecessor.into());
            cluster.sign_batch(Batch { predecessor, ..cluster.build_batch(ORIGIN, batch_id, 1) })
        });
        let orphans = [(1, 1), (3, 1_000)].map(|(index, count)| build_sized_link(&cluster, index, count));
        let operations =
            Vec::from_iter(cycle.into_iter().chain(orphans).map(|item| cluster.submit_once(ORIGIN, item)));
        for index in 0..40 {
            cluster.commit_batch(ORIGIN, &format!("steady-{index}"))?;
            cluster.run_for(20 * MILLISECOND_US)?;
        }
        let codes = Vec::from_iter(operations.iter().map(|id| cluster.find_error_code(*id)));
        assert_eq!(codes, [Some(ErrorCode::PredecessorMissing); 4], "{kind:?}");
        assert_eq!((cluster.get_status(1).view, cluster.get_status(ORIGIN).mempool_count), (view, 0));
    }
    Ok(())
}

#[test]
fn a_reordered_chain_of_both_sizes_is_handed_off_once() -> TestResult {
    const CHAIN_LENGTH: usize = 600;
    for kind in ORIGIN_KINDS {
        let mut cluster = start_with_origin(kind)?;
        let mut operations = vec![0; CHAIN_LENGTH];
        // Each eight links arrive in reverse.
        for index in (0..CHAIN_LENGTH).map(|index| index ^ 7) {
            let item = build_sized_link(&cluster, index, if index % 100 == 50 { 1_000 } else { 10 });
            operations[index] = cluster.submit_once(ORIGIN, item);
            cluster.run_for(MILLISECOND_US)?;
        }
        cluster.wait_for_receipts(&operations, SECOND_US)?;
        assert_order(&cluster, &operations);
        assert_eq!(cluster.get_counter(ORIGIN, "late_placements"), 0, "{kind:?}");
        assert_eq!(cluster.get_counter(1, "skipped_batches"), 0, "{kind:?}");
    }
    Ok(())
}

#[test]
fn a_steady_chain_recovers_from_a_lost_handoff() -> TestResult {
    for kind in ORIGIN_KINDS {
        let mut cluster = start_with_origin(kind)?;
        let origin = if cluster.get_leader() == ORIGIN { 1 } else { ORIGIN };
        let mut operations = Vec::new();
        for index in 0..600 {
            let rule = (index == 20).then(|| {
                cluster.add_rule(RuleAction::Drop, |sent| matches!(sent.message, Message::Handoff { .. }))
            });
            operations.push(cluster.submit_once(origin, build_link(&cluster, index, true)));
            cluster.run_for(5 * MILLISECOND_US)?;
            rule.into_iter().for_each(|rule| _ = cluster.take_rule(rule));
        }
        cluster.wait_for_receipts(&operations, 2 * SECOND_US)?;
        cluster.wait_for_receipts(&operations[500..], 100 * MILLISECOND_US)?;
        assert!(cluster.get_wait_us(operations[20]) > 100 * MILLISECOND_US, "{kind:?}: no handoff was lost");
    }
    Ok(())
}

#[test]
fn a_chained_backlog_crosses_slow_links_about_once() -> TestResult {
    const CHAIN_LENGTH: usize = 2_000;
    let options = LoadOptions { voter_count: 4, link_mbit_s: Some(10), ..LoadOptions::default() };
    let mut cluster = options.build_cluster();
    cluster.start_and_warm_up()?;
    let links = Vec::from_iter((0..CHAIN_LENGTH).map(|index| build_sized_link(&cluster, index, 70)));
    let chain_bytes: usize = links.iter().map(Item::compute_encoded_length).sum();
    let sent_bytes = cluster.sum_messages(|envelope| match &envelope.message {
        Message::LaneData(data) => data.bytes.len(),
        _ => 0,
    });
    let operations = Vec::from_iter(links.into_iter().map(|link| cluster.submit_once(ORIGIN, link)));
    cluster.wait_for_receipts(&operations, 20 * SECOND_US)?;
    // A skipped link is usually named again from the voters' caches, which sends nothing.
    let copy_percent = 100 * sent_bytes.get() / (3 * chain_bytes);
    assert!(copy_percent < 110, "each other voter has been sent {copy_percent}% of the chain");
    let skipped_count = cluster.get_counter(3, "skipped_batches");
    assert!(skipped_count < CHAIN_LENGTH as u64, "blocks have skipped {skipped_count} batches");
    Ok(())
}

#[test]
fn successors_that_fill_the_outbox_block_neither_a_retry_nor_their_predecessor() -> TestResult {
    let mut cluster = start_with_origin(OriginKind::WithoutLanes)?;
    let settled = cluster.sign_batch(cluster.build_batch(0, "settled", 1));
    cluster.submit_item(1, settled.clone());
    cluster.settle()?;
    let links = Vec::from_iter((0..200).map(|index| build_sized_link(&cluster, index, 300)));
    let successors = Vec::from_iter(links[1..].iter().map(|link| cluster.submit_once(1, link.clone())));
    cluster.run_for(MILLISECOND_US)?;
    assert_eq!(cluster.find_error_code(successors[198]), Some(ErrorCode::Overloaded));
    let operations = [settled, links[0].clone()].map(|item| cluster.submit_once(1, item));
    cluster.wait_for_receipts(&operations, SECOND_US)?;
    cluster.wait_for_receipts(&successors[..100], SECOND_US)
}

#[test]
fn staged_successors_do_not_hide_a_predecessor_that_is_staged_after_them() -> TestResult {
    for head_count in [1, 2] {
        let mut cluster = start_with_origin(OriginKind::WithoutLanes)?;
        cluster.run_for(5 * SECOND_US)?;
        let (leader, origin) = (cluster.get_leader(), (cluster.get_leader() + 3) % 5);
        // The burst grows the handoff window, so that the whole chain leaves at once.
        for index in 0..1_000 {
            cluster.submit_item(origin, build_padding_batch(&cluster, origin, &format!("burst-{index}"), 40));
        }
        cluster.wait_for_responses()?;
        cluster.pause_node(leader);
        let operations = Vec::from_iter((0..head_count + 4).map(|index| {
            let link = build_sized_link(&cluster, index, if index < head_count { 2_000 } else { 3_500 });
            cluster.submit_once(origin, link)
        }));
        cluster.run_for(3 * SECOND_US)?;
        cluster.resume_node(leader)?;
        cluster.wait_for_receipts(&operations, 6 * SECOND_US)?;
    }
    Ok(())
}

#[test]
fn an_expired_chain_commits_together_and_its_orphan_is_refused() -> TestResult {
    let [without_lanes, excluded] = ORIGIN_KINDS.map(start_with_origin);
    for mut cluster in [start_cluster(4, 1)?, without_lanes?, excluded?] {
        let mut submit_expired_link = |index| {
            let Item::Batch(link) = build_link(&cluster, index, true) else { unreachable!() };
            cluster.submit_once(ORIGIN, cluster.sign_batch(Batch { expires_at_ms: 0, ..(*link).clone() }))
        };
        let operations = Vec::from_iter((0..300).map(&mut submit_expired_link));
        let orphan = submit_expired_link(301);
        cluster.run_for(SECOND_US)?;
        assert_order(&cluster, &operations);
        assert_eq!(cluster.find_error_code(orphan), Some(ErrorCode::PredecessorMissing));
        assert_eq!(cluster.get_status(ORIGIN).mempool_count, 0);
    }
    Ok(())
}

/// Returns a link as a gateway signs it whose chain starts at `first_index`, and whose link 0 has `base_number`.
fn build_numbered_link(cluster: &Cluster, index: usize, first_index: usize, base_number: u64) -> Item {
    let Item::Batch(link) = build_link(cluster, index, index > first_index) else { unreachable!() };
    let number = base_number + index as u64;
    let min_previous = (index > first_index + 1).then(|| number - 1);
    let chain_link = Some(ChainLink { is_urgent: false, number, min_previous });
    cluster.sign_batch(Batch { chain_link, ..(*link).clone() })
}

/// Each start of a gateway numbers the same payments anew, and only one of the two chains can commit.
#[test]
fn a_stale_copy_of_a_chain_does_not_slow_the_valid_one() -> TestResult {
    const BASE_NUMBERS: [u64; 2] = [1_000, 5_000];
    for kind in [None, Some(OriginKind::WithoutLanes), Some(OriginKind::Excluded)] {
        let measure_drain_us = |base_numbers: &[u64], valid_number| -> Result<u64, Violation> {
            let mut cluster = kind.map_or_else(|| start_cluster(4, 1), start_with_origin)?;
            let mut operations = Vec::new();
            for &base_number in base_numbers {
                for index in 2..600 {
                    let link = build_numbered_link(&cluster, index, 0, base_number);
                    let operation = cluster.submit_once(ORIGIN, link);
                    operations.extend((base_number == valid_number).then_some(operation));
                }
            }
            let start_us = cluster.get_time_us();
            cluster.submit_once(ORIGIN, build_numbered_link(&cluster, 1, 1, valid_number));
            cluster.wait_for_receipts(&operations, 60 * SECOND_US)?;
            assert_order(&cluster, &operations);
            Ok(cluster.get_time_us() - start_us)
        };
        for valid_number in BASE_NUMBERS {
            let single_us = measure_drain_us(&[valid_number], valid_number)?;
            let double_us = measure_drain_us(&BASE_NUMBERS, valid_number)?;
            assert!(
                double_us < 2 * single_us,
                "{kind:?}: {double_us} us with a stale copy, {single_us} us without"
            );
        }
    }
    Ok(())
}
