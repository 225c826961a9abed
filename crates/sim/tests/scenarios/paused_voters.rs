//! A voter that has paused catches up while the load lasts, and votes again.

use std::{cell::Cell, rc::Rc};

use meridel_replica::{FragmentJoiner, Interceptor, Message, Now, Routed};
use meridel_sim::{
    Capacity, Cluster, Envelope, LoadOptions, MILLISECOND_US, NodeIndex, RuleAction, SECOND_US, Violation,
};
use meridel_types::{
    ErrorCode,
    api::{MemberState, NodePhase, NodeStatus},
};

use crate::support::*;

const PAUSE_START_S: u64 = 1;

/// Returns 11 MB/s, the bytes of 20,000 batches/s of ten transfers, between sites that are 30 ms apart.
fn build_options(voter_count: usize, duration_s: u64, seed: u64) -> LoadOptions {
    LoadOptions {
        voter_count,
        site_count: voter_count.min(5),
        link_mbit_s: Some(2_000),
        processor_cost_percent: 30,
        batches_per_s: 2_000,
        transfer_count: 120,
        skew: 0.0,
        duration_s,
        seed,
        ..LoadOptions::default()
    }
}

/// Pauses `node` for `pause_s` under the load of `options`, and requires that it is current in each second from
/// `catch_up_s` after its return. It must then rebuild every block from the lanes.
fn check_catch_up(
    cluster: &mut Cluster,
    options: &LoadOptions,
    node: NodeIndex,
    (pause_s, catch_up_s): (u64, u64),
) -> TestResult {
    let current_s = PAUSE_START_S + pause_s + catch_up_s;
    assert!(options.duration_s > current_s + 1, "the load must outlast the catch-up");
    let mut fetched_count = None;
    cluster.run_load(options, |cluster, second| {
        if second == PAUSE_START_S {
            cluster.pause_node(node);
        } else if second == PAUSE_START_S + pause_s {
            cluster.resume_node(node)?;
        }
        let status = cluster.get_status(node);
        let lag_count = cluster.get_ledger_size() as u64 - status.ledger_size;
        if (current_s..options.duration_s).contains(&second) {
            assert_eq!(status.phase, NodePhase::Voting, "second {second}, seed {}", options.seed);
            assert!(lag_count < options.batches_per_s / 5, "{lag_count} entries behind in second {second}");
            let count = cluster.get_counter(node, "fetched_entries");
            assert_eq!(
                *fetched_count.get_or_insert(count),
                count,
                "the node fetches again in second {second}"
            );
        }
        Ok(())
    })?;
    assert!(
        fetched_count > Some(options.batches_per_s * pause_s / 2),
        "the node has fetched {fetched_count:?}"
    );
    Ok(())
}

fn start_cluster(options: &LoadOptions) -> Result<Cluster, Violation> {
    let mut cluster = options.build_cluster();
    // Odd seeds execute in jobs.
    for node in (0..options.voter_count).filter(|_| options.seed % 2 == 1) {
        cluster.enable_execution_jobs(node, 0, 200);
    }
    cluster.start_and_warm_up()?;
    Ok(cluster)
}

#[test]
fn a_follower_or_a_leader_that_has_paused_rejoins_under_load() -> TestResult {
    for (seed, is_leader) in [(1, false), (2, true)] {
        let options = build_options(4, 6, seed);
        let mut cluster = start_cluster(&options)?;
        let node = if is_leader { cluster.get_leader() } else { cluster.list_followers()[1] };
        check_catch_up(&mut cluster, &options, node, (2, 1))?;
    }
    Ok(())
}

#[test]
fn a_paused_voter_rejoins_on_a_link_that_the_load_half_fills() -> TestResult {
    for seed in 1..=3 {
        let options = LoadOptions {
            link_mbit_s: Some(10),
            batches_per_s: 500,
            transfer_count: 20,
            ..build_options(7, 12, seed)
        };
        let mut cluster = start_cluster(&options)?;
        let node = cluster.list_followers()[1];
        check_catch_up(&mut cluster, &options, node, (2, 6))?;
    }
    Ok(())
}

/// Answers every other entry request, and the others half a second late.
#[derive(Default)]
struct SlowServer {
    joiner: FragmentJoiner,
    response_count: u64,
    delayed: Vec<(u64, Routed)>,
}

impl Interceptor for SlowServer {
    fn handle_message(&mut self, now: Now, mut message: Routed, routed: &mut Vec<Routed>) {
        if let Routed::Outgoing { recipient, message: content } = &mut message {
            if !self.joiner.join_fragment(*recipient, content) {
                return;
            }
            if matches!(content, Message::EntryResponse(_)) {
                self.response_count += 1;
                if self.response_count.is_multiple_of(2) {
                    return self.delayed.push((now.monotonic_us + SECOND_US / 2, message));
                }
            }
        }
        routed.push(message);
    }

    fn poll(&mut self, now: Now, _: &dyn Fn() -> NodeStatus, routed: &mut Vec<Routed>) -> u64 {
        let due = self.delayed.extract_if(.., |(due_us, _)| *due_us <= now.monotonic_us);
        routed.extend(due.map(|(_, message)| message));
        now.monotonic_us + 10 * MILLISECOND_US
    }
}

#[test]
fn slow_servers_keep_no_paused_voter_from_rejoining() -> TestResult {
    check_slow_servers(1)
}

#[test]
fn slow_servers_keep_no_paused_voter_from_rejoining_with_other_timings() -> TestResult {
    check_slow_servers(2)
}

fn check_slow_servers(seed: u64) -> TestResult {
    let options = build_options(7, 7, seed);
    let mut cluster = options.build_cluster();
    (5..7).for_each(|node| cluster.set_interceptor(node, Box::new(SlowServer::default())));
    cluster.start_and_warm_up()?;
    let node = cluster.list_followers()[0];
    check_catch_up(&mut cluster, &options, node, (2, 2))
}

/// The ledger grows by more than `snapshot_distance` while each snapshot is on its way, as for a node on a busy host.
#[test]
fn a_restarted_voter_accepts_a_snapshot_that_arrives_late() -> TestResult {
    for seed in 1..=3 {
        let mut config = build_config(4, 1);
        config.settings.snapshot_distance = 4;
        let mut cluster = Cluster::new(config, seed);
        cluster.start_and_settle()?;
        let (leader, node) = (cluster.get_leader(), cluster.list_followers()[0]);
        cluster.crash_node(node);
        let is_holding = Rc::new(Cell::new(true));
        for round in 0..4 {
            let (is_held, is_response) = (Rc::clone(&is_holding), |envelope: &Envelope| {
                matches!(envelope.message, Message::SyncResponse(_))
            });
            let hold = cluster
                .add_rule(RuleAction::Hold, move |envelope| is_response(envelope) && is_held.replace(false));
            let drop = cluster.add_rule(RuleAction::Drop, is_response);
            if round == 1 {
                cluster.start_node(node)?;
            }
            // Only the first response arrives, and only after every voter has claimed newer entries.
            is_holding.set(true);
            cluster.run_for(SECOND_US)?;
            for index in 0..10 {
                cluster.commit_batch(leader, &format!("{round}-{index}"))?;
            }
            cluster.run_for(300 * MILLISECOND_US)?;
            cluster.remove_rule(drop);
            cluster.remove_rule(hold);
        }
        assert_ne!(cluster.get_status(node).phase, NodePhase::Recovering, "seed {seed}");
        assert!(cluster.get_counter(node, "snapshots") > 0, "seed {seed}");
    }
    Ok(())
}

#[test]
fn a_node_with_a_long_replay_refuses_batches_although_its_ledger_is_recent() -> TestResult {
    let options =
        LoadOptions { batches_per_s: 8_000, transfer_count: 1, drain_s: 0, ..build_options(4, 1, 2) };
    let mut cluster = start_cluster(&options)?;
    let node = cluster.list_followers()[0];
    let partition = cluster.isolate_nodes(&[node]);
    cluster.run_load(&options, |_, _| Ok(()))?;
    cluster.add_rule(RuleAction::Drop, |envelope| matches!(envelope.message, Message::EntryRequest(_)));
    cluster.remove_rule(partition);
    cluster.wait_until("the node is detached", |cluster| {
        cluster.get_status(node).phase == NodePhase::CatchingUp
    })?;
    let time_ms = cluster.checker.get_entries()[0].time_ms;
    assert!(cluster.get_unix_ms() < time_ms + 1_900, "the node's ledger is recent");
    let operation = cluster.submit_once(node, cluster.sign_batch(cluster.build_batch(node, "new", 1)));
    cluster.run_for(10 * MILLISECOND_US)?;
    assert_eq!(cluster.find_error_code(operation), Some(ErrorCode::Unavailable));
    Ok(())
}

/// The busiest owner restarts its lane for the voter, which drops the megabytes that it has not used yet.
#[test]
fn a_voter_that_lags_without_a_catch_up_throttles_no_correct_owner() -> TestResult {
    let options =
        LoadOptions { min_execution_job_bytes: Some(1), skew: 2.0, drain_s: 0, ..build_options(4, 5, 0) };
    let mut cluster = start_cluster(&options)?;
    let node = *cluster.list_followers().iter().find(|node| **node != 0).unwrap();
    cluster.set_executor_cost(node, 3_000);
    cluster.run_load(&options, |cluster, second| {
        cluster.set_capacity(node, Capacity::new(Some(if second == 2 { 50 } else { 2_000 })));
        Ok(())
    })?;
    assert!(cluster.get_counter(node, "range_pulls") > 0);
    assert_eq!(cluster.get_counter(node, "throttled_peers"), 0);
    Ok(())
}

/// Reports that it is catching up, and otherwise follows the protocol.
struct FalseReporter;

impl Interceptor for FalseReporter {
    fn handle_message(&mut self, _: Now, mut message: Routed, routed: &mut Vec<Routed>) {
        if let Routed::Outgoing { message: Message::HealthReport { state, .. }, .. } = &mut message {
            *state = MemberState::CatchingUp;
        }
        routed.push(message);
    }

    fn poll(&mut self, _: Now, _: &dyn Fn() -> NodeStatus, _: &mut Vec<Routed>) -> u64 {
        u64::MAX
    }
}

#[test]
fn a_voter_that_says_it_is_catching_up_gets_no_handoffs() -> TestResult {
    let options =
        LoadOptions { link_mbit_s: Some(20), transfer_count: 10, skew: 3.0, ..build_options(7, 1, 0) };
    let mut cluster = options.build_cluster();
    cluster.set_interceptor(5, Box::new(FalseReporter));
    cluster.start_and_warm_up()?;
    let [liar_count, other_count] = [5, 6].map(|node| {
        cluster.count_messages(move |envelope| {
            envelope.recipient == node && matches!(envelope.message, Message::Handoff { .. })
        })
    });
    cluster.run_load(&options, |_, _| Ok(()))?;
    assert!(liar_count.get() == 0 && other_count.get() > 0, "{liar_count:?} and {other_count:?} handoffs");
    Ok(())
}
