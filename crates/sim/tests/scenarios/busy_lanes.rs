//! A bank that sends a large part of a high load.

use meridel_sim::{LoadOptions, MILLISECOND_US};

use crate::support::*;

/// 22 MB a second, of which the largest bank sends a third. A batch takes four delays of 15 ms, or five if it waits
/// for the acknowledgments, and about 20 ms for packets, its block and the sync.
#[test]
fn a_busy_lane_is_proposed_without_waiting_for_its_acknowledgments() -> TestResult {
    let report = meridel_sim::run_load(&LoadOptions {
        voter_count: 13,
        link_mbit_s: Some(2_000),
        processor_cost_percent: 10,
        batches_per_s: 4_000,
        transfer_count: 32,
        has_long_references: true,
        duration_s: 3,
        ..LoadOptions::default()
    })?;
    assert!(report.seconds[2].submitted.latencies.p99_us < 92 * MILLISECOND_US, "{report}");
    Ok(())
}
