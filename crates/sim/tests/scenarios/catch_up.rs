//! Catch-up on slow links, and among members without a vote that are all hostile.

use std::{
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
};

use meridel_replica::{EntryRequest, Interceptor, Message, Now, Progress, Routed, Settings, SyncRequest};
use meridel_sim::{
    Capacity, Cluster, ClusterConfig, DiskFault, MILLISECOND_US, NodeIndex, RuleAction, SECOND_US, Violation,
    get_bank,
};
use meridel_types::{
    ErrorCode, MAX_REFERENCE_BYTES, Transfer,
    api::{NodePhase, NodeStatus},
    encode,
};

use crate::{forgery::*, support::*};

const NODE: NodeIndex = 0;

#[derive(Clone, Copy, PartialEq)]
enum Attack {
    /// Claims a huge ledger, and answers no request.
    Overstate,
    /// Also asks every voter for the whole history, every millisecond.
    Flood,
    /// Answers with a large message that never ends.
    Drip,
}

struct Attacker {
    attack: Attack,
    is_active: Arc<AtomicBool>,
    next_us: u64,
    /// The bytes sent so far, once `NODE` has asked.
    drip_offset: Option<u32>,
}

impl Interceptor for Attacker {
    fn handle_message(&mut self, _now: Now, mut message: Routed, routed: &mut Vec<Routed>) {
        match &mut message {
            _ if !self.is_active.load(Ordering::Relaxed) => {}
            Routed::Incoming { sender, message: Message::SyncRequest(_) | Message::EntryRequest(_) } => {
                self.drip_offset = self.drip_offset.or((*sender == get_bank(NODE)).then_some(0));
                return;
            }
            Routed::Outgoing {
                message: Message::Ping { progress, .. } | Message::Pong { progress, .. },
                ..
            } => {
                progress.ledger_size = 1 << 60;
            }
            _ => {}
        }
        routed.push(message);
    }

    fn poll(&mut self, now: Now, get_status: &dyn Fn() -> NodeStatus, routed: &mut Vec<Routed>) -> u64 {
        if !self.is_active.load(Ordering::Relaxed) || now.monotonic_us < self.next_us {
            return self.next_us.max(now.monotonic_us + MILLISECOND_US);
        }
        self.next_us = now.monotonic_us + if self.attack == Attack::Flood { 5 } else { 400 } * MILLISECOND_US;
        if self.attack == Attack::Flood {
            let NodeStatus { ledger_size: size, peers, .. } = get_status();
            let (held_blocks, awaited_markers) = Default::default();
            let sync = SyncRequest {
                id: 1,
                progress: Progress::default(),
                held_blocks,
                awaited_markers,
                snapshot: None,
            };
            for peer in peers.iter().filter(|peer| peer.is_voter) {
                let messages = [
                    Message::EntryRequest(EntryRequest { start: 0, end: size, size, commit_epoch: None }),
                    Message::SyncRequest(sync.clone()),
                ];
                routed.extend(messages.map(|message| Routed::Outgoing { recipient: peer.bank, message }));
            }
        } else if let (Attack::Drip, Some(offset)) = (self.attack, &mut self.drip_offset) {
            let fragment =
                meridel_replica::Fragment { offset: *offset, is_last: false, bytes: vec![0; 16 << 10] };
            *offset += 16 << 10;
            routed.push(Routed::Outgoing {
                recipient: get_bank(NODE),
                message: Message::Fragment(fragment.into()),
            });
        }
        self.next_us
    }
}

fn build_config(voter_count: usize, fault_bound: u16) -> ClusterConfig {
    let config = ClusterConfig::new(voter_count, fault_bound);
    let settings = Settings { snapshot_distance: 4, ..config.settings };
    ClusterConfig { settings, initial_balance: 1 << 40, is_encoding_checked: false, ..config }
}

fn add_attackers(cluster: &mut Cluster, nodes: Range<NodeIndex>, attack: Attack) -> Arc<AtomicBool> {
    let is_active = Arc::new(AtomicBool::new(false));
    for node in nodes {
        let attacker = Attacker { attack, is_active: Arc::clone(&is_active), next_us: 0, drip_offset: None };
        cluster.set_interceptor(node, Box::new(attacker));
    }
    is_active
}

/// Returns the bytes of the whole history.
fn commit_batches(
    cluster: &mut Cluster,
    batch_count: usize,
    transfer_count: usize,
) -> Result<u64, Violation> {
    for index in 0..batch_count {
        let mut batch = cluster.build_batch(1, &format!("batch-{index}"), 1);
        let transfer =
            Transfer { reference: Some("x".repeat(MAX_REFERENCE_BYTES)), ..batch.transfers[0].clone() };
        batch.transfers = vec![transfer; transfer_count];
        cluster.submit_item(1, cluster.sign_batch(batch));
        cluster.wait_for_responses()?;
    }
    Ok(cluster.checker.get_entries().iter().map(|entry| encode(entry).len() as u64).sum())
}

/// Starts `NODE`, and returns the time until it holds every entry and is past its recovery.
fn measure_catch_up(cluster: &mut Cluster, timeout_us: u64) -> Result<u64, Violation> {
    cluster.start_node(NODE)?;
    measure_remaining_catch_up(cluster, timeout_us)
}

fn measure_remaining_catch_up(cluster: &mut Cluster, timeout_us: u64) -> Result<u64, Violation> {
    let start_us = cluster.get_time_us();
    while !matches!(cluster.get_status(NODE).phase, NodePhase::Fenced | NodePhase::Voting) {
        assert!(cluster.get_time_us() < start_us + timeout_us, "{}", cluster.describe_status(NODE));
        cluster.run_for(5 * MILLISECOND_US)?;
    }
    assert_eq!(cluster.get_status(NODE).ledger_size, cluster.get_ledger_size() as u64);
    Ok(cluster.get_time_us() - start_us)
}

/// What the disk of `NODE` holds at its restart.
#[derive(Clone, Copy, Debug, PartialEq)]
enum DiskState {
    Empty,
    BeforeExclusions,
    AfterExclusions,
}

/// Returns 4 voters and 12 excluded members, which attack. `NODE` is down, and has missed 4 MB.
fn prepare_excluded_attackers(
    attack: Attack,
    disk_state: DiskState,
    seed: u64,
) -> Result<Cluster, Violation> {
    let mut cluster = Cluster::new(build_config(16, 1), seed);
    let is_active = add_attackers(&mut cluster, 4..16, attack);
    cluster.start_and_settle()?;
    if disk_state == DiskState::BeforeExclusions {
        cluster.crash_node(NODE);
    }
    (4..16).for_each(|offender| _ = cluster.submit_proof(1, offender));
    cluster.settle()?;
    match disk_state {
        DiskState::Empty => cluster.break_disk(NODE, DiskFault::Empty),
        DiskState::BeforeExclusions => {}
        DiskState::AfterExclusions => {
            // The votes for this batch sync the exclusions to the disk. Otherwise the crash can drop them.
            cluster.commit_batch(NODE, "before the crash")?;
            cluster.crash_node(NODE);
        }
    }
    commit_batches(&mut cluster, 25, 1000)?;
    is_active.store(true, Ordering::Relaxed);
    Ok(cluster)
}

#[test]
fn excluded_members_that_overstate_their_ledger_cost_a_restarted_voter_no_timeout() -> TestResult {
    let mut cluster = prepare_excluded_attackers(Attack::Overstate, DiskState::AfterExclusions, 1)?;
    measure_catch_up(&mut cluster, 1000 * Settings::default().min_view_timeout_ms)?;
    assert_eq!(cluster.get_status(NODE).counters["snapshots"], 1);
    Ok(())
}

/// An empty disk takes the excluded members for voters, until it has verified the epoch chain.
#[test]
fn excluded_members_that_overstate_their_ledger_do_not_keep_an_empty_disk_from_its_snapshot() -> TestResult {
    let mut cluster = prepare_excluded_attackers(Attack::Overstate, DiskState::Empty, 1)?;
    measure_catch_up(&mut cluster, 3 * SECOND_US)?;
    assert_eq!(cluster.get_status(NODE).counters["snapshots"], 1);
    Ok(())
}

fn check_flood_of_requests(disk_state: DiskState, seeds: std::ops::RangeInclusive<u64>) -> TestResult {
    let mut durations_us = [0; 2];
    for (index, attack, seed) in
        seeds.flat_map(|seed| [(0, Attack::Overstate, seed), (1, Attack::Flood, seed)])
    {
        let mut cluster = prepare_excluded_attackers(attack, disk_state, seed)?;
        (0..4).for_each(|node| cluster.set_capacity(node, Capacity::new(Some(100))));
        cluster.run_for(SECOND_US)?;
        let before = cluster.get_usage(2);
        cluster.run_for(SECOND_US)?;
        let processor_ms = (cluster.get_usage(2).processor_ns - before.processor_ns) / 1_000_000;
        assert!(processor_ms < 300, "the server works for {processor_ms} ms in one second");
        let start_us = cluster.get_time_us();
        cluster.commit_batch(2, "during the flood")?;
        assert!(cluster.get_time_us() - start_us < 100 * MILLISECOND_US);
        durations_us[index] += measure_catch_up(&mut cluster, 5 * SECOND_US)?;
    }
    assert!(durations_us[1] < 2 * durations_us[0], "the catch-up takes {durations_us:?} us");
    Ok(())
}

#[test]
fn requests_of_excluded_members_take_a_bounded_share_and_starve_no_voter() -> TestResult {
    check_flood_of_requests(DiskState::AfterExclusions, 1..=1)
}

/// Such a voter takes the excluded members for voters, until it has verified the epoch chain. Each one
/// that it draws costs a timeout, with or without a flood, so only a sum over seeds shows the flood's effect.
#[test]
fn requests_of_excluded_members_starve_no_voter_that_missed_the_exclusions() -> TestResult {
    check_flood_of_requests(DiskState::BeforeExclusions, 1..=12)
}

#[test]
fn voters_that_never_finish_a_response_delay_a_catch_up_by_seconds_only() -> TestResult {
    for seed in 0..4 {
        let mut cluster = Cluster::new(build_config(10, 3), seed);
        let is_active = add_attackers(&mut cluster, 7..10, Attack::Drip);
        cluster.start_and_settle()?;
        cluster.break_disk(NODE, DiskFault::Empty);
        commit_batches(&mut cluster, 12, 1000)?;
        is_active.store(true, Ordering::Relaxed);
        measure_catch_up(&mut cluster, 5 * SECOND_US)?;
    }
    Ok(())
}

#[test]
fn a_slow_link_is_kept_busy_and_carries_few_bytes_twice() -> TestResult {
    // In the last two, each response takes over a second, and learning that costs a few copies.
    for (link_mbit_s, batch_count, transfer_count, max_percent) in
        [(10, 60, 500, 125), (1, 30, 500, 200), (10, 8, 10_000, 200)]
    {
        for snapshot_distance in [4, 20_000] {
            let mut config = ClusterConfig { max_latency_us: 15 * MILLISECOND_US, ..build_config(7, 2) };
            config.settings.snapshot_distance = snapshot_distance;
            let mut cluster = Cluster::new(config, 1);
            cluster.start_and_settle()?;
            cluster.break_disk(NODE, DiskFault::Empty);
            let history_bytes = commit_batches(&mut cluster, batch_count, transfer_count)?;
            (0..7).for_each(|node| cluster.set_capacity(node, Capacity::new(Some(link_mbit_s))));
            let before = cluster.get_usage(NODE).downlink_bytes;
            let duration_us = measure_catch_up(&mut cluster, 600 * SECOND_US)?;
            let byte_percent = 100 * (cluster.get_usage(NODE).downlink_bytes - before) / history_bytes;
            let time_percent = 100 * duration_us * link_mbit_s / (8 * history_bytes);
            println!(
                "{link_mbit_s} Mbit/s, {transfer_count} transfers, distance {snapshot_distance}: {byte_percent}% of the bytes, {time_percent}% of the time"
            );
            assert!(byte_percent < max_percent && time_percent < max_percent);
        }
    }
    Ok(())
}

#[test]
fn catch_up_is_as_fast_if_the_peers_use_smaller_blocks() -> TestResult {
    // The simulator reports one crash in four up to 300 ms late, and delays the next connection as long.
    compare_catch_up_with_smaller_blocks(|cluster, timeout_us| {
        cluster.run_for(SECOND_US)?;
        measure_catch_up(cluster, timeout_us)
    })
}

#[test]
fn catch_up_after_an_immediate_restart_is_as_fast_if_the_peers_use_smaller_blocks() -> TestResult {
    compare_catch_up_with_smaller_blocks(|cluster, timeout_us| {
        let peer_counts = [0, 1, 2, 3].map(|peer| {
            cluster.count_messages(move |envelope| (envelope.sender, envelope.recipient) == (NODE, peer))
        });
        cluster.start_node(NODE)?;
        cluster.wait_until("the node has connected to all peers", |_| {
            peer_counts.iter().filter(|count| count.get() > 0).count() == 3
        })?;
        assert_eq!(cluster.get_status(NODE).ledger_size, 0, "the catch-up has begun before it is timed");
        measure_remaining_catch_up(cluster, timeout_us)
    })
}

/// `restart_node` returns the time of the catch-up, which must be within its second argument.
fn compare_catch_up_with_smaller_blocks(
    restart_node: fn(&mut Cluster, u64) -> Result<u64, Violation>,
) -> TestResult {
    let mut config = build_config(4, 1);
    let own_settings = config.settings.clone();
    config.settings.target_block_bytes = 4 << 10;
    let mut cluster = Cluster::new(config, 1);
    cluster.start_and_settle()?;
    commit_batches(&mut cluster, 200, 40)?;
    cluster.break_disk(NODE, DiskFault::Empty);
    let equal_us = restart_node(&mut cluster, 5 * SECOND_US)?;
    cluster.settle()?;
    cluster.break_disk(NODE, DiskFault::Empty);
    cluster.set_settings(NODE, own_settings);
    restart_node(&mut cluster, equal_us + 10 * MILLISECOND_US).map(drop)
}

#[test]
fn a_detached_node_admits_batches_only_while_its_ledger_is_recent() -> TestResult {
    let settings = Settings { target_block_bytes: 1, ..Settings::default() };
    let mut cluster = Cluster::new(ClusterConfig { settings, ..ClusterConfig::new(4, 1) }, 1);
    cluster.start_and_settle()?;
    cluster.commit_batch(NODE, "first")?;
    let partition = cluster.isolate_nodes(&[NODE]);
    for index in 0..8 {
        cluster.commit_batch(1, &format!("missed-{index}"))?;
    }
    let rule =
        cluster.add_rule(RuleAction::Hold, |envelope| matches!(envelope.message, Message::EntryRequest(_)));
    cluster.remove_rule(partition);
    cluster.wait_until("the node is detached", |cluster| {
        cluster.get_status(NODE).phase == NodePhase::CatchingUp
    })?;

    let early = cluster.submit_once(NODE, cluster.sign_batch(cluster.build_batch(NODE, "early", 1)));
    cluster.run_for(2 * SECOND_US)?;
    let late = cluster.submit_once(NODE, cluster.sign_batch(cluster.build_batch(NODE, "late", 1)));
    cluster.run_for(10 * MILLISECOND_US)?;
    assert_eq!(
        [early, late].map(|operation| cluster.find_error_code(operation)),
        [None, Some(ErrorCode::Unavailable)]
    );
    cluster.remove_rule(rule);
    // The limit counts from the submission, which is over 2 s ago.
    cluster.wait_for_receipts(&[early], cluster.get_wait_us(early) + SECOND_US)
}

#[test]
fn a_node_that_stays_detached_answers_the_batches_whose_entries_it_holds() -> TestResult {
    let mut cluster = start_default_cluster(build_config(4, 1), &[])?;
    let (leader, node) = (cluster.get_leader(), cluster.list_followers()[0]);
    let rule = cluster.add_rule(RuleAction::Drop, move |envelope| envelope.recipient == node);
    let operation = cluster.submit_once(node, build_padding_batch(&cluster, node, "first", 1));
    cluster.wait_until("the batch has committed", |cluster| !cluster.list_batch_ids().is_empty())?;
    let size = cluster.get_ledger_size() as u64;
    // More than the page of a sync response, whose rest never arrives.
    for index in 0..30 {
        let item = build_padding_batch(&cluster, leader, &format!("large-{index}"), 1_000);
        let large_operation = cluster.submit_once(leader, item);
        cluster.wait_for_receipts(&[large_operation], SECOND_US)?;
    }
    cluster.remove_rule(rule);
    cluster.add_rule(RuleAction::Drop, |envelope| matches!(envelope.message, Message::EntryRequest(_)));
    cluster.wait_until("the node holds the entry", |cluster| cluster.get_status(node).ledger_size >= size)?;
    assert_eq!(cluster.find_response(operation), None);
    for index in 0..15 {
        cluster.submit_batch(leader, &format!("later-{index}"));
        cluster.run_for(100 * MILLISECOND_US)?;
    }
    assert_eq!(cluster.get_status(node).phase, NodePhase::CatchingUp);
    assert_eq!(cluster.find_error_code(operation), Some(ErrorCode::Unavailable));
    Ok(())
}
