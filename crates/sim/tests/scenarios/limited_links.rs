//! Production settings under open-loop load, on links and processors that limit it.

use meridel_adversary::Behavior;
use meridel_sim::{LoadOptions, LoadReport, MILLISECOND_US, PROGRESS_TIMEOUT_US, get_bank, run_load};
use meridel_types::{MotionAction, testing::get_euro};

use crate::support::*;

/// Peak load on 31 voters at five sites, with 100 Mbit/s for each.
fn build_options() -> LoadOptions {
    LoadOptions { duration_s: 3, drain_s: 5, ..LoadOptions::default() }
}

#[track_caller]
fn assert_overload_is_refused_and_drained(report: &LoadReport) {
    let load_seconds = &report.seconds[..report.duration_s as usize];
    assert!(load_seconds.iter().all(|second| second.committed_count > 0), "{report}");
    assert!(report.total.refused_count > 0 && report.total.max_refusal_us < PROGRESS_TIMEOUT_US, "{report}");
    assert_eq!(report.total.unanswered_count, 0, "{report}");
}

#[test]
fn peak_load_settles_on_100_mbit_links_without_a_view_change() -> TestResult {
    let report = run_load(&build_options())?;
    assert_eq!(report.total.receipt_count, report.total.submitted_count, "{report}");
    assert_eq!(report.view_change_count, 0, "{report}");
    assert!(report.seconds[2].submitted.latencies.p99_us < 200 * MILLISECOND_US, "{report}");
    Ok(())
}

/// 22 MB a second on 13 voters are as much for each lane as 100,000 usual batches on 31.
#[test]
fn a_sudden_high_load_from_few_banks_is_not_refused() -> TestResult {
    let report = run_load(&LoadOptions {
        voter_count: 13,
        link_mbit_s: Some(2_000),
        processor_cost_percent: 10,
        batches_per_s: 4_000,
        transfer_count: 32,
        has_long_references: true,
        skew: 2.0,
        duration_s: 1,
        ..build_options()
    })?;
    assert_eq!(report.total.receipt_count, report.total.submitted_count, "{report}");
    assert_eq!(report.view_change_count, 0, "{report}");
    Ok(())
}

#[test]
fn peak_load_on_10_mbit_links_commits_in_every_second() -> TestResult {
    let report = run_load(&LoadOptions { link_mbit_s: Some(10), duration_s: 6, ..build_options() })?;
    assert_overload_is_refused_and_drained(&report);
    Ok(())
}

#[test]
fn a_site_with_20_mbit_links_does_not_delay_the_other_banks() -> TestResult {
    let slow_nodes = Vec::from_iter((4..31).step_by(5));
    let report = run_load(&LoadOptions { slow_nodes: slow_nodes.clone(), ..build_options() })?;
    for (bank, bank_report) in report.banks.iter().filter(|(bank, _)| !slow_nodes.contains(bank)) {
        assert_eq!(bank_report.receipt_count, bank_report.submitted_count, "bank {bank}: {report}");
        assert!(bank_report.latencies.p99_us < 400 * MILLISECOND_US, "bank {bank}: {bank_report}");
    }
    assert_eq!(report.total.unanswered_count, 0, "{report}");
    Ok(())
}

#[test]
fn load_beyond_the_processors_is_refused() -> TestResult {
    let options =
        LoadOptions { voter_count: 7, link_mbit_s: None, processor_cost_percent: 5_000, ..build_options() };
    assert_overload_is_refused_and_drained(&run_load(&options)?);
    Ok(())
}

#[test]
fn overload_without_lanes_is_refused_and_drained() -> TestResult {
    for (link_mbit_s, processor_cost_percent) in [(Some(50), 100), (None, 2_500)] {
        let options = LoadOptions { voter_count: 65, link_mbit_s, processor_cost_percent, ..build_options() };
        let report = run_load(&options)?;
        assert_overload_is_refused_and_drained(&report);
        assert!(report.total.receipt_count > report.total.submitted_count / 5, "{report}");
    }
    Ok(())
}

#[test]
fn small_clusters_keep_the_required_share_of_their_links() -> TestResult {
    for (voter_count, site_count) in [(4, 1), (7, 5), (13, 5)] {
        let options = LoadOptions { voter_count, site_count, link_mbit_s: Some(10), ..build_options() };
        options.build_cluster().check_overload(10)?;
    }
    Ok(())
}

#[test]
fn a_round_over_all_debtors_may_take_longer_than_the_timeout() -> TestResult {
    let options = LoadOptions { voter_count: 19, site_count: 1, link_mbit_s: Some(10), ..build_options() };
    options.build_cluster().check_overload(100)
}

/// The conditions of `drill limited-links` and `drill saturated-links`, which a busy machine can fail by itself.
#[test]
fn seven_voters_meet_the_conditions_of_the_link_drills_from_a_cold_start() -> TestResult {
    for seed in 0..3 {
        for (link_mbit_s, batches_per_s, is_saturated) in [(10, 400, false), (4, 1_000, true)] {
            let link_mbit_s = Some(link_mbit_s);
            let options = LoadOptions {
                voter_count: 7,
                link_mbit_s,
                batches_per_s,
                duration_s: 5,
                seed,
                ..LoadOptions::default()
            };
            let report = meridel_sim::run_load(&options)?;
            assert!(report.seconds[..5].iter().all(|second| second.committed_count > 0), "{report}");
            assert_eq!(report.total.unanswered_count, 0, "{report}");
            assert_eq!(report.total.receipt_count < report.total.submitted_count, is_saturated, "{report}");
            assert!(is_saturated || report.view_change_count == 0, "{report}");
        }
    }
    Ok(())
}

#[test]
fn a_batch_that_carriers_drop_under_overload_is_answered_in_time() -> TestResult {
    for seed in 0..3 {
        let options = LoadOptions { voter_count: 13, link_mbit_s: Some(10), seed, ..build_options() };
        let mut cluster = options.build_cluster();
        (10..13).for_each(|node| cluster.set_behavior(node, Behavior::RelayDropper));
        cluster.check_overload(100)?;
    }
    Ok(())
}

#[test]
fn overload_is_refused_in_time_although_commits_pause() -> TestResult {
    let options = LoadOptions {
        voter_count: 7,
        link_mbit_s: Some(10),
        batches_per_s: 1_200,
        transfer_count: 100,
        duration_s: 8,
        ..build_options()
    };
    let mut paused_nodes = Vec::new();
    let report = options.build_cluster().run_load(&options, |cluster, second| {
        paused_nodes.drain(..).try_for_each(|node| cluster.resume_node(node))?;
        if [2, 3, 5, 6].contains(&second) {
            paused_nodes.extend([5, 6]);
            paused_nodes.iter().for_each(|&node| cluster.pause_node(node));
        }
        Ok(())
    })?;
    let (_, busiest_bank) = report.banks.iter().next().expect("bank 0 sends");
    assert!(busiest_bank.max_refusal_us < 1_000 * MILLISECOND_US, "{busiest_bank}");
    assert_eq!(report.total.unanswered_count, 0, "{report}");
    Ok(())
}

#[test]
fn a_backlog_of_motions_does_not_end_one_view_after_another_on_10_mbit_s() -> TestResult {
    let options = LoadOptions { site_count: 1, link_mbit_s: Some(10), ..build_options() };
    let mut cluster = options.build_cluster();
    cluster.start_and_warm_up()?;
    cluster.crash_node(cluster.get_leader());
    let operations = Vec::from_iter((10..31).map(|node| {
        cluster
            .submit_motion(node, MotionAction::Fund { bank: get_bank(node), currency: get_euro(), amount: 1 })
    }));
    cluster.wait_for_receipts(&operations, PROGRESS_TIMEOUT_US)
}

#[test]
fn a_voter_whose_downlink_cannot_carry_the_votes_keeps_up_by_catch_up() -> TestResult {
    let options = LoadOptions {
        voter_count: 13,
        site_count: 1,
        link_mbit_s: Some(1_000),
        slow_nodes: vec![9],
        slow_link_mbit_s: 4,
        processor_cost_percent: 25,
        batches_per_s: 330,
        transfer_count: 1,
        duration_s: 8,
        ..build_options()
    };
    let measure_lag = |cluster: &mut meridel_sim::Cluster, second| {
        let [size, slow_size] = [0, 9].map(|node| cluster.get_status(node).ledger_size);
        assert!(
            size < slow_size + 4 * options.batches_per_s,
            "{slow_size} of {size} entries after {second} s"
        );
        Ok(())
    };
    options.build_cluster().run_load(&options, measure_lag).map(drop)
}

/// 49 copies of the first cut's two quorums take the link longer than the view timeout.
/// See journal/bugs/first-block-outlasts-view.md.
#[test]
fn one_crash_costs_fifty_voters_on_10_mbit_s_one_view() -> TestResult {
    let options = LoadOptions {
        voter_count: 50,
        site_count: 1,
        link_mbit_s: Some(10),
        batches_per_s: 5,
        duration_s: 1,
        ..LoadOptions::default()
    };
    let mut cluster = options.build_cluster();
    cluster.start_and_warm_up()?;
    cluster.crash_node(cluster.get_leader());
    let report = cluster.run_load(&options, |_, _| Ok(()))?;
    assert_eq!(
        (report.view_change_count, report.total.receipt_count),
        (1, report.total.submitted_count),
        "{report}"
    );
    Ok(())
}
