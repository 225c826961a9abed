//! A slice of the campaign, with real signatures.

use meridel_sim::{CampaignOptions, Check, LoadOptions, Mark, ScheduleOptions, run_campaign, run_schedule};
use rayon::prelude::*;

fn build_options() -> ScheduleOptions {
    ScheduleOptions { max_voter_count: 10, allows_bls: false, ..ScheduleOptions::default() }
}

#[test]
fn random_schedules_keep_every_promise() {
    let options =
        CampaignOptions { seeds: 0..200, thread_count: 2, max_failure_count: 1, schedule: build_options() };
    let report = run_campaign(&options, |_, _| {});
    assert_eq!(report.failures, []);
    for mark in [
        Mark::ExclusionByProof,
        Mark::ExclusionRefused,
        Mark::BlockAbandoned,
        Mark::CrashAtWrite,
        Mark::Twins,
        Mark::DuplicateUetr,
        Mark::PredecessorFollowed,
        Mark::CancelledCopyRefused,
        Mark::BankUnfrozen,
        Mark::MemberSuspended,
        Mark::MessageDelivered,
        Mark::GridlockResolved,
        Mark::TradeSettled,
        Mark::QueueAcrossEpoch,
        Mark::QueueInHalt,
        Mark::QueueInSnapshot,
    ] {
        assert!(report.coverage.get_count(mark) > 0, "no schedule reached {mark:?}");
    }
}

#[test]
fn a_seed_determines_the_whole_run() {
    let run_seeds = || (1_000..1_020).map(|seed| run_schedule(seed, &build_options())).collect::<Vec<_>>();
    // Another thread has other caches, and other seeds for its hash tables.
    let (first, second) = (run_seeds(), std::thread::spawn(run_seeds).join().unwrap());
    assert_eq!(first, second);
    assert!(first.windows(2).all(|pair| pair[0].digest != pair[1].digest));
}

/// Panics for the first of `seeds` that fails a check. Any change to the replica alters each run, so one seed alone
/// could pass by chance. See journal/bugs/campaign-limits.md.
fn require_passing_seeds(seeds: &[u64]) {
    for &seed in seeds {
        let options = CampaignOptions {
            seeds: seed..seed + 1,
            thread_count: 1,
            max_failure_count: 1,
            schedule: ScheduleOptions::default(),
        };
        if let Some((_, violation)) = run_campaign(&options, |_, _| {}).failures.first() {
            panic!("seed {seed} fails the check {violation}");
        }
    }
}

#[test]
fn a_collector_with_short_timeouts_recovers_on_10_mbit_s() {
    require_passing_seeds(&[11_758, 4_849, 1_590]);
}

#[test]
fn batches_of_8_kb_are_answered_in_time_under_overload_on_slow_links() {
    (0..3).into_par_iter().for_each(|seed| {
        let options = LoadOptions { site_count: 1, link_mbit_s: Some(10), seed, ..LoadOptions::default() };
        options.build_cluster().check_overload(190).unwrap();
    });
}

#[test]
fn schedules_with_backlogs_of_large_batches_proofs_and_motions_recover_in_time() {
    require_passing_seeds(&[58_312, 59_602, 52_658, 21_106, 19_495, 7_359]);
}

#[test]
fn a_faulty_single_relay_does_not_slow_recovery_with_short_terms() {
    require_passing_seeds(&[30_858]);
}

#[test]
fn schedules_with_observers_slow_leaders_and_lagging_nodes_keep_their_limits() {
    require_passing_seeds(&[416_908, 428_326, 468_767]);
}

#[test]
fn the_seeds_that_missed_a_limit_in_0_4_0_keep_it() {
    let seeds = [120_456, 542_548, 113_333, 548_393, 90_183, 106_200, 597_186, 229_828, 224_250, 23_240];
    seeds.into_par_iter().for_each(|seed| require_passing_seeds(&[seed]));
}

/// One run in 6 to 30 of each plan missed a limit. `scenarios/backlogs.rs` forces each cause.
const PLAN_SEEDS: [u64; 6] = [9_713, 23_240, 47_009, 63_721, 74_605, 81_524];

fn require_passing_plans(plan_seeds: &[u64], run_count: u64) {
    let runs = plan_seeds.iter().flat_map(|&plan| (0..run_count).map(move |seed| (plan, seed)));
    Vec::from_iter(runs).into_par_iter().for_each(|(plan_seed, seed)| {
        let options = ScheduleOptions { plan_seed: Some(plan_seed), ..ScheduleOptions::default() };
        assert_eq!(run_schedule(seed, &options).violation, None, "plan {plan_seed}, seed {seed}");
    });
}

#[test]
fn the_plans_of_rare_failures_keep_their_limits() {
    require_passing_plans(&PLAN_SEEDS, 4);
}

#[test]
#[ignore = "takes about 15 minutes of processor time"]
fn the_plans_of_rare_failures_keep_their_limits_in_120_runs() {
    require_passing_plans(&PLAN_SEEDS, 120);
}

#[test]
#[ignore = "each run takes about a minute of processor time"]
fn the_plan_of_30_voters_with_short_timeouts_keeps_its_limits_in_12_runs() {
    require_passing_plans(&[597_186], 12);
}

#[test]
fn schedules_on_unequal_sites_keep_every_promise() {
    let schedule = ScheduleOptions { has_wide_area: true, ..build_options() };
    let options = CampaignOptions { seeds: 2_000..2_070, thread_count: 2, max_failure_count: 1, schedule };
    let report = run_campaign(&options, |_, _| {});
    assert_eq!(report.failures, []);
    for mark in [Mark::UnequalSites, Mark::RoutesChanged, Mark::WideAreaLoad] {
        assert!(report.coverage.get_count(mark) > 0, "no schedule reached {mark:?}");
    }
}

#[test]
fn a_wide_area_run_adds_to_the_ordinary_run_of_its_seed() {
    let options = ScheduleOptions { voter_count: Some(4), ..build_options() };
    for (seed, mark) in [(2_000, Mark::WideAreaLoad), (2_003, Mark::UnequalSites)] {
        let ordinary = run_schedule(seed, &options).coverage;
        let both = run_schedule(seed, &ScheduleOptions { has_wide_area: true, ..options.clone() }).coverage;
        assert_eq!([ordinary.get_count(mark), both.get_count(mark)], [0, 1]);
        let counts = std::collections::BTreeMap::from_iter(both.list_counts());
        for (name, count) in ordinary.list_counts() {
            assert!(counts[&name] >= count, "seed {seed} reaches {name} less often than its ordinary run");
        }
    }
}

/// See journal/bugs/least-credit-on-idle-links.md.
#[test]
fn a_slow_leader_is_replaced_although_its_bursts_look_like_queues() {
    let options = ScheduleOptions { has_wide_area: true, ..ScheduleOptions::default() };
    assert_eq!(run_schedule(32_023_160, &options).violation, None);
}

/// Any change to the replica alters each run, so the issue counts as fixed once all seeds pass.
#[test]
#[should_panic(expected = "fail the overload check")]
fn known_issue_an_overloaded_ledger_on_slow_links_misses_its_limits() {
    let options = ScheduleOptions { has_wide_area: true, ..ScheduleOptions::default() };
    let fails_under_overload = |seed: &u64| {
        let violation = run_schedule(*seed, &options).violation;
        violation.is_some_and(|violation| violation.check == Check::Throughput)
    };
    let seeds = [7_301_120, 7_303_290, 32_019_569].into_par_iter().filter(fails_under_overload);
    let mut seeds: Vec<_> = seeds.collect();
    // Four voters with a twin. See journal/bugs/twin-fills-an-uplink.md.
    let twin_options = ScheduleOptions { plan_seed: Some(6_223_277), ..ScheduleOptions::default() };
    let violation = run_schedule(24, &twin_options).violation;
    seeds.extend(violation.filter(|violation| violation.check == Check::Throughput).map(|_| 24));
    assert!(seeds.is_empty(), "{seeds:?} fail the overload check");
}
