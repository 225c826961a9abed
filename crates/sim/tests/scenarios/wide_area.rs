//! Unequal sites, routes that change, and members without a node.

use meridel_sim::{Change, Cluster, LoadOptions, MILLISECOND_US, Violation, WideAreaPlan};

use crate::support::*;

fn start_plan(plan: &WideAreaPlan) -> Result<Cluster, Violation> {
    let mut cluster = plan.build_cluster();
    plan.start_cluster(&mut cluster)?;
    Ok(cluster)
}

/// Checks the rate of `plan`, and that a view fails only while the voters adapt to the change.
fn check_plan(plan: &WideAreaPlan) -> TestResult {
    let report = plan.check_throughput(&mut start_plan(plan)?)?;
    let last_seconds = &report.seconds[15..];
    let view_count = last_seconds[last_seconds.len() - 1].view - last_seconds[0].view;
    // Each term ends one view, and each faulty leader another.
    assert!(view_count <= 4, "{view_count} views end in 8 s of {plan:?}: {report}");
    Ok(())
}

/// Three near voters and a remote one, of which a near one has `change`.
fn check_near_fault(change: Change, remote_ms: u64, has_lanes: bool) -> TestResult {
    let plan = WideAreaPlan::with_remote_site(4, 1, remote_ms);
    check_plan(&WideAreaPlan { change, has_lanes, faulty_nodes: vec![0], batches_per_s: 700, ..plan })
}

/// See journal/bugs/remote-minority-ends-views.md.
#[test]
fn a_crash_that_makes_the_quorum_remote_ends_no_views() -> TestResult {
    check_near_fault(Change::Crash, 100, true)?;
    check_near_fault(Change::Crash, 100, false)
}

#[test]
fn a_pause_that_makes_the_quorum_remote_ends_no_views() -> TestResult {
    check_near_fault(Change::Pause, 100, true)
}

#[test]
fn the_credit_does_not_take_a_remote_voter_for_a_queue() -> TestResult {
    let plan = WideAreaPlan::with_remote_site(4, 1, 30);
    check_plan(&WideAreaPlan { change: Change::Crash, faulty_nodes: vec![0], batches_per_s: 1_500, ..plan })
}

#[test]
fn a_remote_minority_that_every_quorum_needs_does_not_shrink_the_budgets() -> TestResult {
    check_plan(&WideAreaPlan {
        has_lanes: false,
        batches_per_s: 700,
        ..WideAreaPlan::with_remote_site(6, 2, 100)
    })
}

#[test]
fn a_near_voter_that_answers_pings_and_withholds_votes_does_not_count() -> TestResult {
    check_near_fault(Change::WithheldVotes, 100, true)?;
    check_near_fault(Change::WithheldVotes, 100, false)
}

#[test]
fn a_near_voter_that_votes_just_before_the_remote_one_does_not_count() -> TestResult {
    check_near_fault(Change::LateVotes(180), 100, true)
}

#[test]
fn voters_that_delay_their_pongs_do_not_lengthen_the_timeout() -> TestResult {
    for has_lanes in [true, false] {
        let plan =
            WideAreaPlan { has_lanes, faulty_nodes: vec![7, 8], ..WideAreaPlan::with_remote_site(9, 4, 15) };
        let options = LoadOptions { batches_per_s: 300, duration_s: 8, ..plan.build_load_options() };
        let mut cluster = start_plan(&plan)?;
        let timeout_us = cluster.get_status(0).view_timeout_us;
        WideAreaPlan { change: Change::LatePongs(1_500), ..plan }.apply_change(&mut cluster);
        cluster.run_load(&options, |cluster, _| {
            let loaded_us = cluster.get_status(0).view_timeout_us;
            assert!(
                loaded_us < timeout_us + 30 * MILLISECOND_US,
                "the timeout has risen from {timeout_us} to {loaded_us} us"
            );
            Ok(())
        })?;
    }
    Ok(())
}

/// See journal/bugs/longer-route-throttles-lanes.md.
#[test]
fn lanes_carry_their_load_after_the_routes_have_become_longer() -> TestResult {
    let plan = WideAreaPlan {
        delays_ms: vec![vec![10; 2]; 2],
        batches_per_s: 1_500,
        ..WideAreaPlan::with_remote_site(4, 2, 10)
    };
    check_plan(&WideAreaPlan { change: Change::LongerRoutes(50), ..plan })
}

/// See journal/bugs/first-pings-slow-the-first-second.md.
#[test]
fn slow_pings_before_a_load_do_not_slow_a_local_cluster() -> TestResult {
    let options = LoadOptions {
        site_count: 1,
        link_mbit_s: None,
        processor_cost_percent: 10,
        batches_per_s: 500,
        duration_s: 1,
        ..LoadOptions::default()
    };
    let measure_median_us = |earlier_latency_us| {
        let mut cluster = options.build_cluster();
        cluster.set_latencies(|_, _| earlier_latency_us);
        cluster.start_and_warm_up()?;
        cluster.set_latencies(|_, _| 250);
        Ok::<_, Violation>(cluster.run_load(&options, |_, _| Ok(()))?.total.latencies.p50_us)
    };
    let (usual_us, delayed_us) = (measure_median_us(250)?, measure_median_us(20 * MILLISECOND_US)?);
    assert!(delayed_us < usual_us * 11 / 10, "p50 is {delayed_us} us, and {usual_us} us without slow pings");
    Ok(())
}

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
    let report = start_plan(&plan)?.run_load(&options, |_, _| Ok(()))?;
    let last = report.seconds[3].submitted;
    assert_eq!((report.view_change_count, last.receipt_count), (0, last.submitted_count), "{report}");
    assert!(last.latencies.max_us < 400 * MILLISECOND_US, "{report}");
    Ok(())
}

/// A follower trusts the late commits only of f + 1 leaders, and views fail until then. See journal/quorum-distance.md.
#[test]
#[should_panic(expected = "commit after the first 5 s")]
fn known_issue_near_voters_that_withhold_votes_end_views_until_f_plus_1_leaders_have_led() {
    let plan = WideAreaPlan {
        change: Change::WithheldVotes,
        faulty_nodes: (0..7).collect(),
        leader_term_ms: 30_000,
        ..WideAreaPlan::with_remote_site(31, 7, 100)
    };
    let mut cluster = start_plan(&plan).unwrap();
    plan.apply_change(&mut cluster);
    let options = LoadOptions { batches_per_s: 2_000, duration_s: 9, ..plan.build_load_options() };
    let report = cluster.run_load(&options, |_, _| Ok(())).unwrap();
    let rate = report.seconds[5..].iter().map(|second| second.committed_count).sum::<u64>() / 4;
    assert!(rate >= 1_700, "{rate} of 2,000 batches/s commit after the first 5 s: {report}");
}

/// The cause is that of the test above. Seeds 81002700 and 22000700 of the campaign have it.
#[test]
#[should_panic(expected = "batches are refused")]
fn known_issue_a_near_voter_that_withholds_votes_slows_a_ledger_without_lanes() {
    let plan = WideAreaPlan {
        has_lanes: false,
        change: Change::WithheldVotes,
        faulty_nodes: vec![0],
        leader_term_ms: 4_000,
        ..WideAreaPlan::with_remote_site(5, 1, 128)
    };
    let mut cluster = start_plan(&plan).unwrap();
    plan.apply_change(&mut cluster);
    let options = LoadOptions { batches_per_s: 1_000, duration_s: 10, ..plan.build_load_options() };
    let report = cluster.run_load(&options, |_, _| Ok(())).unwrap();
    assert!(report.count_committed_under_load() >= 4_000, "under 40% of the load commits: {report}");
    assert!(report.total.refused_count == 0, "batches are refused: {report}");
}
