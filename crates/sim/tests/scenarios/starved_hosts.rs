//! Voters with lanes whose processors cannot carry the load. See journal/bugs/starved-hosts.md.

use meridel_sim::{Capacity, Cluster, LoadOptions, SECOND_US};
use meridel_types::api::NodePhase;

use crate::support::*;

const BUSY_COST_PERCENT: u64 = 750;

/// Runs 11 MB/s for 4 s, in whose first `pause_s` a follower with a processor cost of `cost_percent` is paused.
/// Returns true if that follower is current at the end. At 100 its processor is a tenth busy.
fn is_current_after_load(cost_percent: u64, pause_s: u64) -> bool {
    let options = LoadOptions {
        voter_count: 4,
        link_mbit_s: None,
        processor_cost_percent: 30,
        min_execution_job_bytes: Some(1),
        transfer_count: 32,
        has_long_references: true,
        skew: 0.0,
        duration_s: 4,
        drain_s: 0,
        ..LoadOptions::default()
    };
    let mut cluster = options.build_cluster();
    cluster.start_and_warm_up().unwrap();
    let node = cluster.list_followers()[0];
    cluster.set_capacity(node, Capacity { processor_cost_percent: cost_percent, ..Capacity::new(None) });
    cluster.pause_node(node);
    let resume_follower =
        |cluster: &mut Cluster, second| if second == pause_s { cluster.resume_node(node) } else { Ok(()) };
    cluster.run_load(&options, resume_follower).unwrap();
    let status = cluster.get_status(node);
    status.phase == NodePhase::Voting
        && cluster.get_ledger_size() as u64 - status.ledger_size < options.batches_per_s / 4
}

/// The ledger follows its quorum, and does not slow down for a voter that the quorum can spare.
#[test]
#[should_panic(expected = "the starved voter has fallen behind")]
fn known_issue_a_voter_on_a_starved_host_stops_voting() {
    assert!(is_current_after_load(1_600, 0), "the starved voter has fallen behind");
}

/// A replay executes every batch, so only the processor's idle time shortens the lag.
#[test]
#[should_panic(expected = "the catch-up takes longer than the pause")]
fn known_issue_a_busy_voter_needs_longer_than_its_pause_to_catch_up() {
    assert!(is_current_after_load(BUSY_COST_PERCENT, 0), "the voter lags without a pause");
    assert!(is_current_after_load(BUSY_COST_PERCENT, 2), "the catch-up takes longer than the pause");
}

#[test]
#[should_panic(expected = "a refusal takes")]
fn known_issue_refusals_are_slow_on_saturated_processors() {
    let options = LoadOptions {
        voter_count: 4,
        link_mbit_s: None,
        processor_cost_percent: 12_000,
        skew: 0.0,
        duration_s: 4,
        ..LoadOptions::default()
    };
    let report = options.build_cluster().run_load(&options, |_, _| Ok(())).unwrap();
    assert!(report.total.refused_count > 0 && report.total.unanswered_count == 0, "{report}");
    assert!(report.total.max_refusal_us < SECOND_US, "a refusal takes {} us", report.total.max_refusal_us);
}
