//! Runs a range of seeds on several threads.

use std::{
    ops::Range,
    sync::{
        Mutex,
        atomic::{AtomicU64, Ordering},
    },
};

use crate::{Coverage, ScheduleOptions, ScheduleReport, Violation, run_schedule};

#[derive(Clone, Debug)]
pub struct CampaignOptions {
    pub seeds: Range<u64>,
    pub thread_count: usize,
    /// No further schedule starts after this many have failed.
    pub max_failure_count: usize,
    pub schedule: ScheduleOptions,
}

#[derive(Debug, Default)]
pub struct CampaignReport {
    pub schedule_count: u64,
    pub event_count: u64,
    pub simulated_us: u64,
    /// The longest wait for a response after healing, and its seed.
    pub slowest_recovery: (u64, u64),
    pub coverage: Coverage,
    /// Ascending by seed.
    pub failures: Vec<(u64, Violation)>,
}

impl CampaignReport {
    fn add_schedule(&mut self, seed: u64, schedule: ScheduleReport) {
        self.schedule_count += 1;
        self.event_count += schedule.event_count;
        self.simulated_us += schedule.simulated_us;
        self.slowest_recovery = self.slowest_recovery.max((schedule.recovery_us, seed));
        self.coverage.merge(schedule.coverage);
        self.failures.extend(schedule.violation.map(|violation| (seed, violation)));
    }
}

/// Calls `report_progress` after each schedule, with its failure if it has one.
pub fn run_campaign(
    options: &CampaignOptions,
    report_progress: impl Fn(&CampaignReport, Option<&(u64, Violation)>) + Sync,
) -> CampaignReport {
    const LOCK_ERROR: &str = "no thread panics while it holds the report";
    let (next_seed, report) = (AtomicU64::new(options.seeds.start), Mutex::new(CampaignReport::default()));
    let run_worker = || {
        let seeds = std::iter::repeat_with(|| next_seed.fetch_add(1, Ordering::Relaxed));
        for seed in seeds.take_while(|&seed| seed < options.seeds.end) {
            let schedule = run_schedule(seed, &options.schedule);
            let mut report = report.lock().expect(LOCK_ERROR);
            let has_failed = schedule.violation.is_some();
            report.add_schedule(seed, schedule);
            report_progress(&report, report.failures.last().filter(|_| has_failed));
            if report.failures.len() >= options.max_failure_count {
                break;
            }
        }
    };
    std::thread::scope(|scope| (0..options.thread_count).for_each(|_| drop(scope.spawn(run_worker))));
    let mut report = report.into_inner().expect(LOCK_ERROR);
    report.failures.sort_by_key(|(seed, _)| *seed);
    report
}
