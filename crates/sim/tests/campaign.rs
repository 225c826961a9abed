//! A slice of the campaign, with real signatures.

use meridel_sim::{CampaignOptions, Mark, ScheduleOptions, run_campaign, run_schedule};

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
