//! Nodes without lanes that wait for a processor, as many do on one machine.

use meridel_replica::VoteRouting;
use meridel_sim::{LoadOptions, MILLISECOND_US, Violation};

use crate::support::*;

const VOTER_COUNT: usize = 13;
/// The least number of commits in each second, in which 1,000 batches are submitted.
const MIN_COMMIT_COUNT: usize = 700;

struct Scenario {
    ping_interval_ms: u64,
    leader_term_ms: u64,
    sender_count: usize,
    /// The leader crashes at the start of each of these seconds.
    crash_seconds: &'static [usize],
}

const DEFAULT_SCENARIO: Scenario =
    Scenario { ping_interval_ms: 50, leader_term_ms: 30_000, sender_count: VOTER_COUNT, crash_seconds: &[] };

/// From the start of the load, each node runs for 4 ms in about 60. Returns the commits of each second.
fn measure_commits(scenario: Scenario) -> Result<Vec<usize>, Violation> {
    let Scenario { ping_interval_ms, leader_term_ms, sender_count, crash_seconds } = scenario;
    let options = LoadOptions {
        voter_count: VOTER_COUNT,
        vote_routing: Some(VoteRouting::Relays),
        site_count: 1,
        link_mbit_s: None,
        processor_cost_percent: 10,
        ..LoadOptions::default()
    };
    let mut config = options.build_config();
    config.settings.ping_interval_ms = ping_interval_ms;
    config.settings.leader_term_ms = leader_term_ms;
    let mut cluster = options.build_cluster_from(config);
    cluster.start_and_warm_up()?;
    let mut counts = Vec::new();
    for second in 0..8 {
        if crash_seconds.contains(&second) {
            cluster.crash_node(cluster.get_leader());
        }
        let start_size = cluster.get_ledger_size();
        for time_ms in 1_000 * second..1_000 * (second + 1) {
            for node in 0..VOTER_COUNT {
                match (time_ms + 37 * node) % (60 + node % 7) {
                    0 => cluster.resume_node(node)?,
                    4 => cluster.pause_node(node),
                    _ => {}
                }
            }
            cluster.submit_load_batch(time_ms % sender_count, 10);
            cluster.run_for(MILLISECOND_US)?;
        }
        counts.push(cluster.get_ledger_size() - start_size);
    }
    Ok(counts)
}

#[test]
fn the_ledger_adapts_to_scheduling_delays_that_pings_reveal_quickly() -> TestResult {
    let counts = measure_commits(DEFAULT_SCENARIO)?;
    assert!(counts[7] >= MIN_COMMIT_COUNT, "{counts:?}");
    Ok(())
}

/// A round of pings takes as long as with 151 voters. See journal/bugs/scheduling-delays.md.
#[test]
fn a_large_cluster_adapts_to_scheduling_delays() {
    let counts = measure_commits(Scenario { ping_interval_ms: 600, ..DEFAULT_SCENARIO }).unwrap();
    assert!(counts[7] >= MIN_COMMIT_COUNT, "the ledger stays far below its load: {counts:?}");
}

#[test]
fn handovers_keep_the_rate_under_scheduling_delays() -> TestResult {
    let counts = measure_commits(Scenario { leader_term_ms: 100, ..DEFAULT_SCENARIO })?;
    assert!(counts[1..4].iter().sum::<usize>() >= 3 * MIN_COMMIT_COUNT, "{counts:?}");
    Ok(())
}

/// The only bank that sends needs most of its handoff window again after each failed view.
#[test]
fn a_busy_bank_recovers_quickly_from_failed_views() {
    let [control_counts, counts] = [&[][..], &[1, 2, 3]].map(|crash_seconds| {
        measure_commits(Scenario { sender_count: 1, crash_seconds, ..DEFAULT_SCENARIO }).unwrap()
    });
    assert!(control_counts[4] >= MIN_COMMIT_COUNT, "{control_counts:?}");
    assert!(counts[4] >= MIN_COMMIT_COUNT, "the bank stays far below its load: {counts:?}");
}
