use super::*;
use crate::view_change::context::testing::{BASE_TIMEOUT_US, build_context, get_bank};

const TICK_US: u64 = 10_000;

fn start_view(timers: &mut ViewTimers, view: u64, now_us: u64) -> ViewContext {
    let context = build_context(view, now_us);
    timers.reset_view(now_us);
    timers.start_view(&context);
    context
}

/// Ticks until a timer expires, while work has waited since the start of the view if `has_work`. Returns the ms.
fn run_until_expiry(timers: &mut ViewTimers, context: &mut ViewContext, has_work: bool) -> u64 {
    while !timers.poll_expiry(context).is_first {
        context.now_us += TICK_US;
        let wait_us = u64::from(has_work) * context.get_view_age_us();
        timers.record_waits(context, Waits { longest_us: wait_us, own_us: wait_us });
    }
    context.get_view_age_us() / 1000
}

/// Returns the length in ms of each of `view_count` views without a block. Each view change takes `change_us`.
fn measure_silent_views(timers: &mut ViewTimers, view_count: u64, change_us: u64) -> Vec<u64> {
    let mut now_us = 0;
    let run_view = |view| {
        let mut context = start_view(timers, view, now_us);
        let length_ms = run_until_expiry(timers, &mut context, true);
        now_us = context.now_us + change_us;
        timers.end_view(&ViewContext { now_us, ..context }, ViewOutcome::default());
        length_ms
    };
    (0..view_count).map(run_view).collect()
}

#[test]
fn up_to_f_leaders_after_a_failed_one_get_less_time_unless_links_are_slow() {
    // The usual wait for a first cut, and the expected lengths. The later views also inherit the lateness.
    for (first_cut_us, expected_ms) in [(0, [270, 70, 70, 150]), (BASE_TIMEOUT_US / 6, [270, 150, 150, 150])]
    {
        let mut timers = ViewTimers::default();
        timers.record_first_cut(get_bank(0), first_cut_us);
        assert_eq!(measure_silent_views(&mut timers, 4, 0), expected_ms, "first cut after {first_cut_us} us");
    }
}

#[test]
fn one_late_first_cut_does_not_move_the_median() {
    let mut timers = ViewTimers::default();
    for (index, wait_us) in [(0, 10_000), (1, 900_000), (1, 900_000), (2, 20_000)] {
        timers.record_first_cut(get_bank(index), wait_us);
    }
    assert_eq!(timers.first_cut_us, 20_000);
}

#[test]
fn the_commit_timer_backs_off_until_an_established_view_commits_quickly() {
    let (mut timers, mut now_us) = (ViewTimers::default(), 0);
    let mut lengths_ms = Vec::new();
    for view in 0..6 {
        let mut context = ViewContext { has_pending_block: true, ..start_view(&mut timers, view, now_us) };
        lengths_ms.push(run_until_expiry(&mut timers, &mut context, false));
        now_us = context.now_us + BASE_TIMEOUT_US;
        timers.end_view(&ViewContext { now_us, ..context }, ViewOutcome::default());
    }
    assert_eq!(lengths_ms, [300, 300, 300, 300, 600, 600]);
    let mut context = start_view(&mut timers, 6, now_us);
    for (age_us, expected_factor) in [(TICK_US, 2), (4 * BASE_TIMEOUT_US, 1)] {
        context.now_us = now_us + age_us;
        timers.record_proposal(context.now_us - TICK_US);
        timers.record_commit(&context, None);
        assert_eq!(timers.get_commit_backoff_factor(), expected_factor, "after {age_us} us");
    }
}

#[test]
fn a_commit_restarts_the_timer_only_within_a_grace_period_of_the_oldest_block() {
    // The oldest uncommitted block at a commit after 200 ms, and the expected expiry.
    for (has_lanes, oldest_ms, expected_ms) in [(true, 190, 500), (true, 25, 400), (false, 25, 500)] {
        let mut timers = ViewTimers::default();
        let mut context = ViewContext { now_us: 200_000, has_lanes, ..start_view(&mut timers, 0, 0) };
        timers.record_commit(&context, Some(1000 * oldest_ms));
        assert_eq!(
            run_until_expiry(&mut timers, &mut context, false),
            expected_ms,
            "{has_lanes} {oldest_ms}"
        );
    }
}

#[test]
fn only_lasting_delays_of_own_work_need_a_handover() {
    for (own_us, has_queues, tick_count, expected) in [
        (200_000, false, 20, false),
        (200_000, false, 30, true),
        (0, false, 30, false),
        (200_000, true, 60, false),
        (200_000, true, 70, true),
    ] {
        let mut timers = ViewTimers::default();
        let mut context = ViewContext { has_queues, ..start_view(&mut timers, 0, 0) };
        let mut needs_handover = false;
        for _ in 0..tick_count {
            context.now_us += TICK_US;
            needs_handover = timers.record_waits(&context, Waits { longest_us: 200_000, own_us });
        }
        assert_eq!(needs_handover, expected, "{own_us} {has_queues} {tick_count}");
    }
}

/// A leader makes its view end late for the voters from which it withholds its block.
#[test]
fn slow_view_changes_raise_the_backoff_beyond_4_only_after_more_than_f_views() {
    // The fault bound, and the first views with the factors 2, 4, 8 and 16.
    for (fault_bound, expected_views) in [(2, [4, 8, 9, 10]), (37, [4, 8, 39, 40])] {
        let (mut timers, mut now_us, mut factors) = (ViewTimers::default(), 0, Vec::new());
        for view in 0..=40 {
            factors.push(timers.get_commit_backoff_factor());
            let mut context =
                ViewContext { fault_bound, has_lanes: false, ..start_view(&mut timers, view, now_us) };
            context.now_us += timers.compute_view_timeout_us(&context);
            assert!(timers.poll_expiry(&context).has_overdue_commit);
            now_us = context.now_us + BASE_TIMEOUT_US;
            timers.end_view(&ViewContext { now_us, ..context }, ViewOutcome::default());
        }
        let first_views =
            [2, 4, 8, 16].map(|factor| factors.iter().position(|other| *other == factor).unwrap());
        assert_eq!(first_views, expected_views, "f = {fault_bound}");
    }
}

#[test]
fn both_timers_start_after_the_allowance_for_the_first_cut() {
    for (has_work, expected_ms) in [(false, 400), (true, 370)] {
        let mut timers = ViewTimers::default();
        let mut context = ViewContext { first_cut_allowance_us: 100_000, ..start_view(&mut timers, 1, 0) };
        assert_eq!(run_until_expiry(&mut timers, &mut context, has_work), expected_ms, "{has_work}");
    }
}
