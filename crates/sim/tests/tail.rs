//! The waits that single faults cause under load, in simulated time.

use clap::ValueEnum;
use meridel_sim::{LoadOptions, TailFault, TailOptions, TailReport, run_tail};

fn build_options(fault: TailFault, seed: u64) -> TailOptions {
    let options = TailOptions::new(fault);
    let load = LoadOptions { voter_count: 11, batches_per_s: 300, seed, ..options.load.clone() };
    TailOptions { load, in_flight_count: 5, ..options }
}

fn run_fault(options: &TailOptions) -> TailReport {
    let report = run_tail(options).unwrap();
    assert_eq!(report.unanswered_count, 0, "{:?}: {report}", options.fault);
    report
}

#[test]
fn each_fault_changes_the_view_or_the_epoch_that_it_should() {
    use TailFault::*;
    for &fault in TailFault::value_variants() {
        let expected = match fault {
            None | CutOtherSite | FreezeRandom | FreezeFirst | KillFirst => (false, false),
            FreezeLeader | KillLeader | CutLeaderSite | Handover => (true, false),
            Epoch | Exclusion => (false, true),
            // These outlast the load, and have tests of their own.
            Partition | RestartSite => continue,
            // Storms exceed the exclusions that a small cluster allows.
            StormProofs | StormMixed | StormSilent | Strategy => continue,
        };
        let mut options = build_options(fault, 0);
        options.load.site_count = 7;
        let report = run_fault(&options);
        assert_eq!(
            (report.view_change_count > 0, report.epoch_change_count > 0),
            expected,
            "{fault:?}: {report}"
        );
        assert!(report.others.p50_us > 60_000 && report.before.p50_us > 60_000, "{fault:?}: {report}");
    }
}

/// The view timers alone take over 400 ms.
#[test]
fn a_frozen_or_cut_off_leader_is_replaced_before_a_view_timer_expires() {
    for (fault, seed) in [TailFault::FreezeLeader, TailFault::CutLeaderSite]
        .into_iter()
        .flat_map(|fault| [(fault, 0), (fault, 1)])
    {
        let mut options = build_options(fault, seed);
        options.load.site_count = 7;
        let report = run_fault(&options);
        assert!(report.view_change_count == 1 && report.others.max_us < 250_000, "{fault:?}: {report}");
    }
}

/// The view timers alone take over 400 ms.
#[test]
fn a_leader_that_answers_pings_and_proposes_nothing_is_reported() {
    let path = concat!(env!("CARGO_MANIFEST_DIR"), "/../../strategies/silent-leaders.json");
    let mut strategy = meridel_adversary::strategy::Strategy::read(path.as_ref()).unwrap();
    strategy.placement.voter_percent = 1;
    for seed in 0..2 {
        let report = run_fault(&TailOptions {
            strategy: Some(strategy.clone()),
            ..build_options(TailFault::Strategy, seed)
        });
        assert!(report.view_change_count == 1 && report.others.max_us < 385_000, "seed {seed}: {report}");
    }
}

/// A handoff, or a wait for acknowledgments, adds 60 ms or more. A burst beyond the send window still causes some.
#[test]
fn the_busiest_bank_takes_four_delays_between_distant_sites() {
    let mut options = TailOptions { delay_ms: 60, warmup_s: 2, ..build_options(TailFault::None, 0) };
    (options.load.site_count, options.load.batches_per_s) = (11, 1_500);
    let report = run_fault(&options);
    assert!(report.before.p99_us.min(report.others.p99_us) < 310_000, "{report}");
}

/// The load is about half of what the processors, or the links, carry.
#[test]
fn the_backlog_of_a_partition_settles_the_oldest_first_and_none_of_it_is_refused() {
    for (link_mbit_s, processor_cost_percent, transfer_count) in [(None, 2_500, 20), (Some(10), 100, 28)] {
        let mut options = build_options(TailFault::Partition, 0);
        options.load = LoadOptions {
            link_mbit_s,
            processor_cost_percent,
            transfer_count,
            duration_s: 7,
            ..options.load
        };
        let report = run_fault(&options);
        let max_wait_us = 1000 * options.outage_ms + 1_500_000;
        assert!(report.refused_count == 0 && report.others.max_us < max_wait_us, "{link_mbit_s:?}: {report}");
    }
}

/// The handover ends the view and the one of the fence, and the next is that of the restarted voter. Waiting for
/// it until the voters report it takes the longest wait beyond 380 ms.
#[test]
fn the_turn_of_a_voter_that_is_catching_up_is_skipped() {
    for seed in 0..2 {
        let mut options = build_options(TailFault::RestartSite, seed);
        options.load = LoadOptions {
            site_count: 7,
            link_mbit_s: Some(100),
            batches_per_s: 600,
            transfer_count: 32,
            has_long_references: true,
            duration_s: 6,
            ..options.load
        };
        let report = run_fault(&options);
        assert!(report.view_change_count == 3 && report.others.max_us < 300_000, "seed {seed}: {report}");
    }
}
