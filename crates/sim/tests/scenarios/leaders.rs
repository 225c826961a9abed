//! Faulty leaders that keep committing.

use std::{collections::BTreeMap, sync::Arc};

use meridel_replica::{LaneData, Message, Relay, Relayed, SizeClass, VoteRouting, Work};
use meridel_sim::{
    Capacity, Cluster, ClusterConfig, Envelope, LoadOptions, MILLISECOND_US, MessageGroup, NodeIndex, Retry,
    RuleAction, SECOND_US, Violation, get_bank,
};
use meridel_types::{Header, Payload, api::Request};

use crate::{forgery::*, support::*};

const LEADER: NodeIndex = 2;
const STEP_US: u64 = 10 * MILLISECOND_US;

/// Appends to `unread` what `data` adds to it. An owner repeats what the leader has not acknowledged.
fn extend_lane_data(unread: &mut LaneData, data: &LaneData) {
    let offset = (unread.start + unread.bytes.len() as u64).checked_sub(data.start);
    unread.bytes.extend(offset.and_then(|offset| data.bytes.get(offset as usize..)).unwrap_or_default());
}

fn take_first_batch(unread: &mut LaneData) -> Option<LaneData> {
    let byte_count = 4 + u32::from_le_bytes(*unread.bytes.first_chunk()?) as usize;
    let bytes = Vec::from_iter(unread.bytes.drain(..byte_count.min(unread.bytes.len())));
    let first = LaneData { bytes, prefix_hash: unread.prefix_hash.take(), ..*unread };
    unread.start += first.bytes.len() as u64;
    Some(first)
}

/// Each follower submits 65 batches a second, and the leader takes ten of them. `add_padding` runs every `STEP_US`.
fn check_slow_leader_is_replaced(capacity: Capacity, add_padding: impl Fn(&mut Cluster, u32)) -> TestResult {
    let mut cluster =
        start_default_cluster(ClusterConfig { capacity, ..ClusterConfig::new(4, 1) }, &[LEADER])?;
    assert_eq!(cluster.get_leader(), LEADER);
    let (followers, mut lanes) = (cluster.list_followers(), BTreeMap::new());
    let (mut step, mut taken_count) = (0, 0);
    while cluster.get_leader() == LEADER {
        assert!(
            u64::from(step) * STEP_US < 3 * SECOND_US,
            "the leader stays: {}",
            cluster.describe_status(0)
        );
        let rule = cluster.block_groups(RuleAction::Hold, &[MessageGroup::Forward], &[LEADER]);
        for &node in followers.iter().filter(|_| step % 20 < 13) {
            cluster.submit_batch(node, &format!("batch-{step}"));
        }
        // The leader takes the padding and the batches in one turn, and thus into one block.
        cluster.pause_node(LEADER);
        add_padding(&mut cluster, step);
        for (&sender, unread) in lanes.iter_mut().filter(|_| step % 10 == 0) {
            if let Some(data) = take_first_batch(unread) {
                taken_count += 1;
                let message = Message::LaneData(data.into());
                cluster.inject_message(Envelope { sender, recipient: LEADER, message });
            }
        }
        cluster.run_for(MILLISECOND_US)?;
        cluster.resume_node(LEADER)?;
        cluster.run_for(STEP_US - MILLISECOND_US)?;
        for Envelope { sender, message, .. } in cluster.take_rule(rule) {
            if let Message::LaneData(data) = message
                && data.class == SizeClass::Small
            {
                extend_lane_data(lanes.entry(sender).or_insert_with(|| LaneData::clone(&data)), &data);
            }
        }
        step += 1;
    }
    assert!(cluster.get_ledger_size() > 0, "the leader committed nothing, so no padding was tested");
    assert!(taken_count > 0, "the leader was silent, not slow");
    cluster.settle()
}

fn submit_own_padding(cluster: &mut Cluster, step: u32) {
    for index in 0..2 {
        let item = build_padding_batch(cluster, LEADER, &format!("padding-{step}-{index}"), 220);
        cluster.send_request(LEADER, Request::Submit(item), Retry::Never);
    }
}

#[test]
fn a_slow_leader_that_pads_with_read_markers_is_replaced() -> TestResult {
    check_slow_leader_is_replaced(Capacity::default(), |cluster, step| {
        let indexes = (step * 2048..).take(if step % 10 == 0 { 2048 } else { 0 });
        let work = indexes.map(|index| Work::ReadMarker(build_marker(index))).collect();
        let message = Message::Forward { work, is_overdue: false };
        cluster.inject_message(Envelope { sender: 0, recipient: LEADER, message });
    })
}

#[test]
fn a_slow_leader_that_pads_with_its_own_batches_is_replaced() -> TestResult {
    check_slow_leader_is_replaced(Capacity::default(), |cluster, step| {
        if step % 10 == 0 {
            submit_own_padding(cluster, step);
        }
    })
}

#[test]
fn a_slow_leader_that_fills_the_links_with_its_own_batches_is_replaced() -> TestResult {
    check_slow_leader_is_replaced(Capacity::new(Some(100)), submit_own_padding)
}

#[test]
fn a_leader_that_gives_one_voter_other_blocks_and_collects_the_votes_is_excluded() -> TestResult {
    check_conflicting_block(VoteRouting::Collector)
}

#[test]
fn a_leader_that_gives_one_voter_another_block_than_its_cut_is_excluded() -> TestResult {
    check_conflicting_block(VoteRouting::All)
}

fn check_conflicting_block(vote_routing: VoteRouting) -> TestResult {
    const VICTIM: NodeIndex = 5;
    let mut config = ClusterConfig::new(7, 1);
    (config.settings.vote_routing, config.settings.relay_count) = (Some(vote_routing), Some(0));
    let mut cluster = Cluster::new(config, 1);
    let chain_id = cluster.chain_id;
    cluster.declare_faulty(LEADER);
    cluster.start_and_settle()?;
    cluster.run_for(100 * MILLISECOND_US)?;
    assert_eq!(cluster.get_leader(), LEADER);
    cluster.add_rule(RuleAction::Drop, |envelope| {
        let ends = [envelope.sender, envelope.recipient];
        matches!(envelope.message, Message::Vote(_)) && ends.contains(&LEADER) && ends.contains(&VICTIM)
    });

    // One conflicting block must be enough.
    let rule = cluster.block_groups(RuleAction::Hold, &[MessageGroup::Proposal], &[VICTIM]);
    let item = cluster.sign_batch(cluster.build_batch(LEADER, "batch", 1));
    let operation = cluster.submit_item(LEADER, item.clone());
    cluster.run_for(1)?;
    let envelope = cluster.take_rule(rule).pop().expect("the leader proposes at once");
    let message =
        Message::Proposal(pad_proposal(complete_proposal(&envelope.message, item), 1, LEADER, chain_id));
    cluster.inject_message(Envelope { message, ..envelope });
    cluster.wait_until("the leader is excluded", |cluster| !cluster.is_voter(LEADER))?;
    cluster.settle()?;
    cluster.get_receipt(operation);
    Ok(())
}

/// Every follower gets each block from the leader, and is told to relay it to the others too.
#[test]
fn a_leader_cannot_have_correct_voters_throttled_for_the_copies_that_it_orders() -> TestResult {
    let mut config = ClusterConfig { capacity: Capacity::new(Some(1_000)), ..ClusterConfig::new(4, 1) };
    config.settings.vote_routing = Some(VoteRouting::Relays);
    let mut cluster = start_default_cluster(config, &[LEADER])?;
    let (followers, mut next) = (cluster.list_followers(), intercept_proposal(&mut cluster)?);
    cluster.isolate_nodes(&[LEADER]);
    for _ in 0..8 {
        let proposal = pad_proposal(next.clone(), VALID_MARKER_COUNT, LEADER, cluster.chain_id);
        for &recipient in &followers {
            let recipients = followers.iter().filter(|&&node| node != recipient).map(|&node| get_bank(node));
            let relay = Relay {
                message: Relayed::Proposal(Arc::clone(&proposal)),
                recipients: recipients.collect(),
                peers: Vec::new(),
            };
            cluster.inject_message(Envelope {
                sender: LEADER,
                recipient,
                message: Message::Relay(relay.into()),
            });
        }
        let (height, parent_hash) = (proposal.header.height + 1, proposal.header.compute_hash());
        (next.header, next.payload) = (Header { height, parent_hash, ..proposal.header }, Payload::default());
    }
    cluster.wait_until("the leader is replaced", |cluster| cluster.get_leader() != LEADER)?;
    assert!(cluster.get_status(0).counters["relayed_blocks"] >= 8);

    // The next leader must read what the others forward.
    cluster.run_for(SECOND_US)?;
    followers.iter().for_each(|&node| _ = cluster.submit_batch(node, "batch"));
    cluster.run_for(50 * MILLISECOND_US)?;
    assert_eq!(cluster.get_ledger_size(), followers.len());
    Ok(())
}

#[test]
fn a_leader_that_orders_only_its_own_large_batches_is_replaced() -> TestResult {
    let config = ClusterConfig { capacity: Capacity::new(Some(100)), ..ClusterConfig::new(4, 1) };
    let mut cluster = start_default_cluster(config, &[LEADER])?;
    cluster.block_groups(RuleAction::Drop, &[MessageGroup::Forward], &[LEADER]);
    let operation = cluster.submit_item(0, build_padding_batch(&cluster, 0, "large", 1_000));
    for index in 0..15 {
        let item = build_padding_batch(&cluster, LEADER, &format!("padding-{index}"), 1_000);
        cluster.send_request(LEADER, Request::Submit(item), Retry::Never);
        cluster.run_for(200 * MILLISECOND_US)?;
    }
    assert!(cluster.get_receipt(operation).position > 0, "the leader ordered none of its own batches first");
    assert_ne!(cluster.get_leader(), LEADER);
    Ok(())
}

/// The leader's own delay makes its credit fall to the least, and stays within the timeouts of these distant nodes.
fn start_distant_cluster(options: &LoadOptions, is_leader_slow: bool) -> Result<Cluster, Violation> {
    let latency_us = 20 * MILLISECOND_US;
    let config = ClusterConfig {
        max_latency_us: latency_us,
        max_sync_latency_us: latency_us,
        ..options.build_config()
    };
    let mut cluster = options.build_cluster_from(config);
    if is_leader_slow {
        cluster.set_behavior(LEADER, "slow-leader:120".parse().unwrap());
    }
    cluster.start_and_warm_up()?;
    assert_eq!(cluster.get_leader(), LEADER);
    Ok(cluster)
}

#[test]
fn a_leader_that_grants_the_least_credit_on_idle_links_is_replaced() -> TestResult {
    let options = LoadOptions { voter_count: 4, link_mbit_s: Some(10), ..LoadOptions::default() };
    for is_leader_slow in [true, false] {
        let mut cluster = start_distant_cluster(&options, is_leader_slow)?;
        cluster.check_overload(10)?;
        assert_eq!(cluster.get_leader() != LEADER, is_leader_slow);
    }
    Ok(())
}

/// See journal/bugs/least-credit-on-idle-links.md.
#[test]
fn a_leader_cannot_limit_many_lanes_to_the_least_credit() {
    let options = LoadOptions {
        voter_count: 13,
        batches_per_s: 500,
        transfer_count: 100,
        duration_s: 5,
        drain_s: 0,
        ..LoadOptions::default()
    };
    let [correct_count, slow_count] = [false, true].map(|is_leader_slow| {
        let mut cluster = start_distant_cluster(&options, is_leader_slow).unwrap();
        cluster.run_load(&options, |_, _| Ok(())).unwrap().seconds[4].committed_count
    });
    assert!(correct_count >= 400, "only {correct_count} batches commit in a second with a correct leader");
    assert!(
        slow_count >= 400,
        "the slow leader limits the rate to {slow_count} of {correct_count} batches a second"
    );
}
