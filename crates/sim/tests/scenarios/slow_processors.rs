//! Voters without lanes whose processors cannot carry the load. See journal/bugs/handoffs-wait-under-overload.md.

use meridel_replica::VoteRouting;
use meridel_sim::{
    Capacity, ClusterConfig, LoadOptions, LoadReport, MILLISECOND_US, PROGRESS_TIMEOUT_US, Violation,
};
use meridel_types::SignatureScheme;

use crate::support::*;

const VOTER_COUNT: usize = 13;
/// The processors then order about a tenth of the load.
const SLOW_COST_PERCENT: u64 = 10_000;

/// Runs the peak load for `duration_s`, with slow processors in the first `slow_duration_s`.
fn run_with_slow_processors(slow_duration_s: u64, duration_s: u64) -> Result<LoadReport, Violation> {
    let options = LoadOptions {
        voter_count: VOTER_COUNT,
        vote_routing: Some(VoteRouting::Relays),
        site_count: 1,
        link_mbit_s: None,
        processor_cost_percent: SLOW_COST_PERCENT,
        duration_s,
        ..LoadOptions::default()
    };
    options.build_cluster().run_load(&options, |cluster, second| {
        if second == slow_duration_s {
            (0..VOTER_COUNT).for_each(|node| cluster.set_capacity(node, Capacity::new(None)));
        }
        Ok(())
    })
}

#[test]
fn the_excess_is_refused_and_the_rate_recovers_once_the_processors_are_fast_again() -> TestResult {
    let report = run_with_slow_processors(4, 6)?;
    let [overloaded, recovered] = [3, 5].map(|second| report.seconds[second].submitted);
    assert!(overloaded.receipt_count > 0 && overloaded.refused_count > overloaded.receipt_count, "{report}");
    assert!(report.total.max_refusal_us < 2_000 * MILLISECOND_US, "{report}");
    assert_eq!(
        (report.total.unanswered_count, recovered.receipt_count),
        (0, recovered.submitted_count),
        "{report}"
    );
    assert!(recovered.latencies.max_us < 100 * MILLISECOND_US, "{report}");
    Ok(())
}

/// An empty block takes these cores longer than the budget's usual target. See journal/busy-processors.md.
#[test]
fn half_of_the_load_commits_on_shared_cores_that_any_block_keeps_busy() -> TestResult {
    let options = LoadOptions {
        voter_count: 41,
        vote_routing: Some(VoteRouting::Relays),
        site_count: 1,
        link_mbit_s: None,
        processor_cost_percent: 250,
        batches_per_s: 300,
        duration_s: 8,
        ..LoadOptions::default()
    };
    let config = ClusterConfig { signature_scheme: SignatureScheme::Bls12381, ..options.build_config() };
    let mut cluster = options.build_cluster_from(config);
    cluster.share_cores(3);
    let report = cluster.run_load(&options, |_, _| Ok(()))?;
    assert!(2 * report.total.receipt_count >= report.total.submitted_count, "{report}");
    assert_eq!(report.total.unanswered_count, 0, "{report}");
    Ok(())
}

#[test]
#[should_panic(expected = "for its receipt under overload")]
fn known_issue_handed_off_batches_wait_long_on_saturated_processors() {
    let report = run_with_slow_processors(8, 8).unwrap();
    assert_eq!(report.total.unanswered_count, 0, "{report}");
    let wait_us = report.total.latencies.max_us;
    assert!(wait_us <= PROGRESS_TIMEOUT_US, "a batch waits {wait_us} us for its receipt under overload");
}

/// With `window = 3`, four seeds commit 41% on average. See journal/bugs/small-blocks-raise-the-target.md.
#[test]
#[should_panic(expected = "commit without overlap")]
fn known_issue_overloaded_slow_hosts_commit_less_than_with_overlap() {
    let options = LoadOptions {
        voter_count: VOTER_COUNT,
        vote_routing: Some(VoteRouting::Relays),
        site_count: 1,
        link_mbit_s: None,
        processor_cost_percent: SLOW_COST_PERCENT,
        batches_per_s: 600,
        skew: 0.0,
        duration_s: 6,
        ..LoadOptions::default()
    };
    let total = meridel_sim::run_load(&options).unwrap().total;
    assert!(
        5 * total.receipt_count >= 2 * total.submitted_count,
        "too few batches commit without overlap: {total}"
    );
}
