//! Batches over 64 KiB, which a lane names by reference, and which the voters pass on to each other.

use std::{cell::Cell, rc::Rc, sync::Arc};

use meridel_replica::{ChunkRequest, LaneReference, Message, SizeClass};
use meridel_sim::{
    Capacity, Cluster, Envelope, LoadOptions, MILLISECOND_US, NodeIndex, RuleAction, SECOND_US, Violation,
    get_bank, get_secrets,
};
use meridel_types::{Batch, Hash, KeyRole, MAX_TRANSFER_COUNT, MotionAction, ProvenKey};

use crate::{fault_cases::Editor, forgery::*, support::*};

const VOTER_COUNT: usize = 13;
const OWNER: NodeIndex = 12;
const LIARS: [NodeIndex; 3] = [5, 7, 9];

fn build_options(link_mbit_s: u64) -> LoadOptions {
    let link_mbit_s = Some(link_mbit_s);
    LoadOptions { voter_count: VOTER_COUNT, link_mbit_s, batches_per_s: 10, ..LoadOptions::default() }
}

fn start_limited_cluster(link_mbit_s: u64) -> Result<Cluster, Violation> {
    let mut cluster = build_options(link_mbit_s).build_cluster();
    cluster.start_and_warm_up()?;
    Ok(cluster)
}

fn is_chunk_message(envelope: &Envelope) -> bool {
    matches!(envelope.message, Message::Chunks(_))
}

fn sum_chunk_bytes(cluster: &mut Cluster) -> Rc<Cell<usize>> {
    cluster.sum_messages(
        |envelope| if let Message::Chunks(chunks) = &envelope.message { chunks.bytes.len() } else { 0 },
    )
}

/// Returns the newest reference that `OWNER` has sent.
fn record_reference(cluster: &mut Cluster) -> Rc<Cell<Option<LaneReference>>> {
    let newest = Rc::new(Cell::new(None));
    let slot = Rc::clone(&newest);
    cluster.sum_messages(move |envelope| {
        if let (OWNER, Message::LaneReference(reference)) = (envelope.sender, &envelope.message) {
            slot.set(Some(*reference));
        }
        0
    });
    newest
}

/// Each batch has another tree. Requires a receipt for each within `limit_us`, and that nobody is blamed.
fn commit_batches(
    cluster: &mut Cluster,
    batch_count: usize,
    transfer_count: usize,
    limit_us: u64,
) -> TestResult {
    let view = cluster.get_status(0).view;
    for index in 0..batch_count {
        let item = build_padding_batch(cluster, OWNER, &format!("b{index}"), transfer_count);
        let operation = cluster.submit_once(OWNER, item);
        cluster.wait_for_receipts(&[operation], limit_us)?;
    }
    assert_eq!((cluster.get_status(0).view, cluster.get_counter(OWNER, "handoffs")), (view, 0));
    Ok(())
}

#[test]
fn no_voter_of_31_sends_more_than_a_few_copies_of_the_largest_batch() -> TestResult {
    let mut cluster = LoadOptions { voter_count: 31, ..build_options(10) }.build_cluster();
    cluster.start_and_warm_up()?;
    commit_batches(&mut cluster, 1, MAX_TRANSFER_COUNT, 15 * SECOND_US)?;
    let most_bytes = (0..31).map(|node| cluster.get_usage(node).uplink_bytes).max();
    assert!(most_bytes < Some(6 << 20), "a node has sent {most_bytes:?} bytes");
    Ok(())
}

#[test]
fn the_largest_batch_through_every_node_commits_on_10_mbit_s_and_delays_no_small_one() -> TestResult {
    let mut cluster = start_limited_cluster(10)?;
    let item = build_padding_batch(&cluster, 0, "large", MAX_TRANSFER_COUNT);
    let mut operations = vec![cluster.submit_once(0, item.clone())];
    operations.push(cluster.submit_once(5, build_padding_batch(&cluster, 5, "other", MAX_TRANSFER_COUNT)));
    let report =
        cluster.run_load(&LoadOptions { duration_s: 15, ..build_options(10) }, |cluster, second| {
            operations.extend((second < 12).then(|| cluster.submit_once(1 + second as usize, item.clone())));
            Ok(())
        })?;
    assert_eq!(
        (report.total.receipt_count, report.view_change_count),
        (report.total.submitted_count, 0),
        "{report}"
    );
    assert!(report.total.latencies.max_us < SECOND_US / 2, "{report}");
    operations.into_iter().for_each(|operation| _ = cluster.get_receipt(operation));
    let chunk_bytes = report.nodes.iter().filter_map(|node| node.bytes_by_kind.get("Chunks")).sum::<u64>();
    let needed_bytes = 2 * (VOTER_COUNT as u64 - 1) * item.compute_encoded_length() as u64;
    assert!(
        chunk_bytes < needed_bytes * 11 / 10,
        "{chunk_bytes} bytes of chunks, of which {needed_bytes} are needed"
    );
    Ok(())
}

#[test]
fn concurrent_batches_on_slow_links_leave_room_for_blocks() -> TestResult {
    for (voter_count, link_mbit_s, batch_count, seed) in [(7, 2, 4, 1), (13, 10, 6, 1), (13, 10, 6, 4)] {
        let duration_s = 200 / link_mbit_s;
        let options = LoadOptions { voter_count, duration_s, seed, ..build_options(link_mbit_s) };
        let mut cluster = options.build_cluster();
        cluster.start_and_warm_up()?;
        let operations = Vec::from_iter((1..=batch_count).map(|node| {
            cluster.submit_once(node, build_padding_batch(&cluster, node, "large", MAX_TRANSFER_COUNT))
        }));
        let report = cluster.run_load(&options, |_, _| Ok(()))?;
        assert_eq!(report.total.receipt_count, report.total.submitted_count, "{report}");
        assert!(report.total.latencies.max_us < 2 * SECOND_US, "{report}");
        cluster.wait_for_receipts(&operations, 300 * SECOND_US / link_mbit_s)?;
    }
    Ok(())
}

#[test]
fn view_changes_and_new_epochs_repeat_no_chunk() -> TestResult {
    for is_exclusion in [false, true] {
        let mut cluster = start_limited_cluster(10)?;
        let (item, chunk_bytes) = (
            build_padding_batch(&cluster, OWNER, "large", MAX_TRANSFER_COUNT),
            sum_chunk_bytes(&mut cluster),
        );
        let operation = cluster.submit_once(OWNER, item.clone());
        for offender in LIARS {
            cluster.run_for(SECOND_US)?;
            let leader = cluster.get_leader();
            if is_exclusion {
                cluster.submit_proof(0, offender);
            } else if leader != OWNER {
                cluster.crash_node(leader);
                cluster.submit_batch(OWNER, &format!("small{offender}"));
            }
        }
        cluster.wait_for_receipts(&[operation], 10 * SECOND_US)?;
        assert!(cluster.get_epoch() == 3 || cluster.get_status(OWNER).view >= 5);
        assert!(
            chunk_bytes.get() < VOTER_COUNT * item.compute_encoded_length(),
            "{} bytes",
            chunk_bytes.get()
        );
    }
    Ok(())
}

#[test]
fn voters_that_serve_or_download_nothing_cannot_stop_a_batch() -> TestResult {
    for is_downloading in [true, false] {
        let mut cluster = start_limited_cluster(100)?;
        cluster.add_rule(RuleAction::Drop, move |envelope| {
            LIARS.contains(&envelope.sender)
                && (is_chunk_message(envelope)
                    || !is_downloading && matches!(envelope.message, Message::ChunkRequest(_)))
        });
        commit_batches(&mut cluster, 8, 3_000, 2 * SECOND_US)?;
        assert!(cluster.sum_counter("replaced_chunk_sources") > 0);
    }
    Ok(())
}

#[test]
fn forged_chunks_get_only_their_sender_muted() -> TestResult {
    let mut cluster = build_options(100).build_cluster();
    let forge_chunks = |message: &mut Message| {
        if let Message::Chunks(chunks) = message {
            Arc::make_mut(chunks).bytes[0] ^= u8::from(chunks.offset > 100_000);
        }
    };
    LIARS.iter().for_each(|&liar| cluster.set_interceptor(liar, Box::new(Editor(forge_chunks))));
    cluster.start_and_warm_up()?;
    commit_batches(&mut cluster, 8, 3_000, 2 * SECOND_US)?;
    let counts =
        ["peers_muted", "invalid_lane_data", "throttled_peers"].map(|name| cluster.sum_counter(name));
    assert!(matches!(counts, [(1..), 0, 0]), "{counts:?}");
    Ok(())
}

/// Two children on such a link would get the batch in 9 s.
#[test]
fn voters_with_slow_uplinks_are_bypassed() -> TestResult {
    let mut cluster = start_limited_cluster(100)?;
    LIARS.iter().for_each(|&node| {
        cluster.set_capacity(node, Capacity { uplink_mbit_s: Some(1), ..Capacity::new(Some(100)) })
    });
    commit_batches(&mut cluster, 8, 3_000, 3 * SECOND_US)?;
    assert!(cluster.sum_counter("replaced_chunk_sources") > 0);
    Ok(())
}

#[test]
fn owners_that_name_a_batch_and_never_serve_it_cannot_hold_it_up() -> TestResult {
    // A first run shows the batch's id, so that the liars can name it before its owner does.
    let mut cluster = start_limited_cluster(100)?;
    let (item, reference) =
        (build_padding_batch(&cluster, OWNER, "large", 3_000), record_reference(&mut cluster));
    cluster.submit_once(OWNER, item.clone());
    cluster.wait_until("the owner sends a reference", |_| reference.get().is_some())?;
    let reference = LaneReference { start: 1, ..reference.get().expect("the wait has ended") };

    for min_bytes_per_s in [0, u64::MAX] {
        let mut cluster = start_limited_cluster(100)?;
        cluster.add_rule(RuleAction::Drop, |envelope| {
            LIARS.contains(&envelope.sender) && is_chunk_message(envelope)
        });
        let request_count =
            cluster.count_messages(|envelope| matches!(envelope.message, Message::ChunkRequest(_)));
        for liar in LIARS {
            let others = Vec::from_iter((0..VOTER_COUNT).filter(|node| *node != liar));
            cluster.inject_copies(
                liar,
                &others,
                &Message::LaneData(build_lane_data(SizeClass::Large, []).into()),
            );
            cluster.inject_copies(
                liar,
                &others,
                &Message::LaneReference(LaneReference { min_bytes_per_s, ..reference }),
            );
        }
        cluster.run_for(100 * MILLISECOND_US)?;
        assert!(request_count.get() >= VOTER_COUNT - 1);
        let operation = cluster.submit_once(OWNER, item.clone());
        cluster.wait_for_receipts(&[operation], 5 * SECOND_US)?;
    }
    Ok(())
}

#[test]
fn voters_that_claim_losses_cannot_take_the_owners_link() -> TestResult {
    let mut cluster = start_limited_cluster(10)?;
    let reference = record_reference(&mut cluster);
    let operation = cluster.submit_once(OWNER, build_padding_batch(&cluster, OWNER, "large", 3_000));
    while cluster.find_response(operation).is_none() && cluster.get_wait_us(operation) <= 8 * SECOND_US {
        cluster.run_for(10 * MILLISECOND_US)?;
        let Some(LaneReference { id, .. }) = reference.get() else { continue };
        let request = Message::ChunkRequest(ChunkRequest { id, offset: 0, is_restart: true, sent_us: 0 });
        LIARS.iter().for_each(|&liar| cluster.inject_copies(liar, &[OWNER], &request));
    }
    cluster.wait_for_receipts(&[operation], 8 * SECOND_US)
}

#[test]
fn references_beyond_the_limits_start_no_download() -> TestResult {
    // The first position, the length and the number of consecutive references, and the expected downloads.
    for (first_start, length, count, expected) in [
        (1, 70_000, 40, 16),
        (1, 2 << 20, 40, 4),
        (1, 3 << 20, 1, 0),
        (1, 1_000, 1, 0),
        (2, 70_000, 1, 0),
        (u64::MAX, 70_000, 1, 0),
    ] {
        let mut cluster = start_limited_cluster(100)?;
        let request_count =
            cluster.count_messages(|envelope| matches!(envelope.message, Message::ChunkRequest(_)));
        cluster.inject_copies(OWNER, &[0], &Message::LaneData(build_lane_data(SizeClass::Large, []).into()));
        for index in 0..count {
            let id = meridel_replica::ContentId { hash: Hash([index; 32]), length };
            let start = first_start + u64::from(index) * u64::from(length);
            let reference = LaneReference { epoch: 0, start, id, min_bytes_per_s: 0, is_delayed: false };
            cluster.inject_copies(OWNER, &[0], &Message::LaneReference(reference));
        }
        cluster.run_for(100 * MILLISECOND_US)?;
        assert_eq!(request_count.get(), expected, "{first_start} {length}");
        cluster.run_for(4 * SECOND_US)?;
        request_count.set(0);
        cluster.run_for(4 * SECOND_US)?;
        assert_eq!(request_count.get(), 0, "downloads outlast their references");
    }
    Ok(())
}

#[test]
fn a_chain_of_referenced_and_direct_batches_commits_in_order_also_from_an_observer() -> TestResult {
    for excluded_nodes in [&[][..], &[OWNER]] {
        let mut cluster = start_limited_cluster(1_000)?;
        cluster.exclude_members(excluded_nodes)?;
        cluster.run_for(2 * SECOND_US)?;
        let (mut operations, mut batch_ids) = (Vec::new(), Vec::<String>::new());
        for (index, transfer_count) in [100, 1_000, 100, 1, 1_000, 500, 100].into_iter().enumerate() {
            let padding =
                get_batch(build_padding_batch(&cluster, OWNER, &format!("b{index}"), transfer_count));
            let batch = Batch { predecessor: batch_ids.last().cloned(), ..Batch::clone(&padding) };
            batch_ids.push(batch.batch_id.clone());
            operations.push(cluster.submit_once(OWNER, cluster.sign_batch(batch)));
            cluster.run_for(20 * MILLISECOND_US)?;
        }
        cluster.wait_for_receipts(&operations, 5 * SECOND_US)?;
        assert_eq!(cluster.list_batch_ids(), batch_ids);
    }
    Ok(())
}

#[test]
fn a_leader_that_downloads_no_chunks_is_replaced() -> TestResult {
    let mut cluster = start_limited_cluster(100)?;
    let (leader, view) = (cluster.get_leader(), cluster.get_status(0).view);
    cluster.add_rule(RuleAction::Drop, move |envelope| {
        envelope.recipient == leader && is_chunk_message(envelope)
    });
    let operation = cluster.submit_once(OWNER, build_padding_batch(&cluster, OWNER, "large", 1_000));
    cluster.wait_for_receipts(&[operation], 10 * SECOND_US)?;
    assert_eq!(cluster.get_status(0).view, view + 1);
    Ok(())
}

#[test]
fn a_downloaded_batch_does_not_outlive_its_payment_key() -> TestResult {
    for delay_us in [100 * MILLISECOND_US, 2 * SECOND_US] {
        let mut cluster = start_limited_cluster(10)?;
        let operation =
            cluster.submit_once(OWNER, build_padding_batch(&cluster, OWNER, "large", MAX_TRANSFER_COUNT));
        cluster.run_for(delay_us)?;
        let (bank, role) = (get_bank(OWNER), KeyRole::Payment);
        let key =
            ProvenKey::new(bank, role, &get_secrets(OWNER, 1, cluster.config.signature_scheme).payment_key);
        cluster.submit_motion(0, MotionAction::ReplaceKey { bank, role, key });
        cluster.run_for(12 * SECOND_US)?;
        assert!(cluster.find_error_code(operation).is_some());
        assert_eq!((cluster.list_batch_ids().len(), cluster.sum_counter("invalid_blocks")), (0, 0));
        let retry = cluster.submit_once(OWNER, build_padding_batch(&cluster, OWNER, "large", 3_000));
        cluster.wait_for_receipts(&[retry], 5 * SECOND_US)?;
    }
    Ok(())
}

#[test]
fn downloads_continue_after_lost_chunks_and_requests() -> TestResult {
    for is_request_lost in [false, true] {
        let mut cluster = start_limited_cluster(10)?;
        let (view, chunk_bytes) = (cluster.get_status(0).view, sum_chunk_bytes(&mut cluster));
        let operation = cluster.submit_once(OWNER, build_padding_batch(&cluster, OWNER, "large", 3_000));
        cluster.wait_until("half of the chunks have been sent", |_| chunk_bytes.get() > 3 << 20)?;
        let rule = cluster.add_rule(RuleAction::Drop, move |envelope| match envelope.message {
            Message::Chunks(_) => !is_request_lost,
            Message::ChunkRequest(_) => is_request_lost,
            _ => false,
        });
        cluster.run_for(2 * SECOND_US)?;
        cluster.take_rule(rule);
        cluster.wait_for_receipts(&[operation], 10 * SECOND_US)?;
        assert_eq!((cluster.get_status(0).view, cluster.sum_counter("throttled_peers")), (view, 0));
    }
    Ok(())
}

/// Two copies take 15 s, and one for each voter 90 s.
#[test]
fn an_owner_with_a_slow_uplink_sends_few_copies_and_blames_no_leader() -> TestResult {
    let mut cluster = start_limited_cluster(100)?;
    cluster.set_capacity(OWNER, Capacity::new(Some(1)));
    commit_batches(&mut cluster, 1, MAX_TRANSFER_COUNT / 2, 25 * SECOND_US)
}
