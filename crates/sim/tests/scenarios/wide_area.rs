//! Unequal sites, routes that change, and members without a node.

use meridel_sim::{LoadOptions, MILLISECOND_US, WideAreaPlan};

use crate::support::*;

/// See journal/bugs/members-divide-the-leader-queue.md.
#[test]
fn idle_members_do_not_make_the_leader_drop_handoffs() -> TestResult {
    let plan = WideAreaPlan {
        has_lanes: false,
        leader_term_ms: 30_000,
        nodeless_member_count: 500,
        offline_member_count: 500,
        ..WideAreaPlan::with_remote_site(4, 2, 25)
    };
    let options = LoadOptions {
        batches_per_s: 1_000,
        transfer_count: 100,
        skew: 4.0,
        duration_s: 4,
        drain_s: 5,
        ..plan.build_load_options()
    };
    let report = plan.start_cluster()?.run_load(&options, |_, _| Ok(()))?;
    let last = report.seconds[3].submitted;
    assert_eq!((report.view_change_count, last.receipt_count), (0, last.submitted_count), "{report}");
    assert!(last.latencies.max_us < 400 * MILLISECOND_US, "{report}");
    Ok(())
}
