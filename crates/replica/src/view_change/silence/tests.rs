use super::{SilenceAction::*, *};
use crate::view_change::context::testing::{Suspects, build_context, get_bank};

const START_US: u64 = 1_000_000;
const LEADER_INDEX: usize = 1;

/// A detector at bank 6 in view 1, with work waiting.
struct Fixture {
    detector: SilenceDetector,
    context: ViewContext,
    carriers: Vec<BankId>,
    can_report: bool,
    /// The indexes of the voters that send nothing. The others send a message every 10 ms.
    frozen: Vec<usize>,
    /// The bytes that commit in each millisecond while the leader runs.
    bytes_per_ms: u64,
}

impl Fixture {
    fn new() -> Self {
        let (detector, carriers, frozen) = Default::default();
        let context = build_context(LEADER_INDEX as u64, START_US);
        let mut fixture = Self { detector, context, carriers, can_report: true, frozen, bytes_per_ms: 0 };
        assert_eq!(fixture.run_for(100), []);
        fixture
    }

    /// Returns each action with the milliseconds since the call, which is when the last messages arrived.
    fn run_for(&mut self, duration_ms: u64) -> Vec<(u64, SilenceAction)> {
        let mut actions = Vec::new();
        for time_ms in 1..=duration_ms {
            self.context.now_us += 1000;
            let is_leader_running = !self.frozen.iter().any(|index| get_bank(*index) == self.context.leader);
            self.context.committed_bytes += u64::from(is_leader_running) * self.bytes_per_ms;
            if time_ms % 10 == 0 {
                for index in (0..6).filter(|index| !self.frozen.contains(index)) {
                    self.detector.record_message(get_bank(index), self.context.now_us);
                }
                is_leader_running.then(|| self.detector.record_certificate(&self.context));
            }
            if self.detector.get_deadline_us().is_none_or(|due_us| self.context.now_us >= due_us) {
                let due = self.detector.review_peers(
                    &self.context,
                    &Suspects::default(),
                    &self.carriers,
                    self.can_report,
                );
                actions.extend(due.into_iter().map(|action| (time_ms, action)));
            }
        }
        actions
    }

    fn pause_voters(&mut self, indexes: &[usize], duration_ms: u64) {
        self.frozen = indexes.to_vec();
        self.run_for(duration_ms);
        self.frozen.clear();
        self.run_for(100);
    }

    /// Freezes the leader, and returns the milliseconds until this node reports it.
    fn find_report_ms(&mut self) -> Option<u64> {
        self.frozen = vec![self.context.view as usize];
        self.run_for(400).into_iter().find(|(_, action)| *action == ReportLeader).map(|(time_ms, _)| time_ms)
    }
}

#[test]
fn a_frozen_leader_is_pinged_once_and_reported_until_the_view_timeout() {
    let mut fixture = Fixture::new();
    fixture.frozen = vec![LEADER_INDEX];
    let reports = [70, 120, 170, 220, 270].map(|time_ms| (time_ms, ReportLeader));
    assert_eq!(fixture.run_for(600), [&[(20, Ping(get_bank(LEADER_INDEX)))], &reports[..]].concat());
}

#[test]
fn distance_queues_load_and_usual_pauses_delay_a_report() {
    type Case = (&'static str, fn(&mut Fixture), Option<u64>);
    let cases: [Case; 11] = [
        ("nothing", |_| {}, Some(70)),
        ("a distant leader", |fixture| fixture.context = build_context(0, fixture.context.now_us), Some(140)),
        ("queues", |fixture| fixture.context.loaded_round_trip_us = 80_000, Some(120)),
        ("slow certificates", |fixture| fixture.context.prepare_us = 90_000, Some(130)),
        ("rare blocks", |fixture| fixture.context.block_interval_us = 40_000, Some(130)),
        ("slow links", |fixture| fixture.can_report = false, None),
        (
            "100,000 batches/s",
            |fixture| {
                fixture.bytes_per_ms = 55_000;
                fixture.run_for(500);
            },
            Some(290),
        ),
        ("one pausing voter", |fixture| fixture.pause_voters(&[3], 50), Some(70)),
        ("two pausing voters", |fixture| fixture.pause_voters(&[3, 4], 50), Some(125)),
        ("pauses beyond the view timeout", |fixture| fixture.pause_voters(&[3, 4], 400), Some(70)),
        (
            "pauses that are 30 s old",
            |fixture| {
                fixture.pause_voters(&[3, 4], 50);
                fixture.run_for(30_000);
            },
            Some(70),
        ),
    ];
    for (name, prepare, expected_ms) in cases {
        let mut fixture = Fixture::new();
        prepare(&mut fixture);
        assert_eq!(fixture.find_report_ms(), expected_ms, "{name}");
    }
}

#[test]
fn the_time_of_an_own_pause_does_not_count_against_the_leader() {
    let mut fixture = Fixture::new();
    fixture.frozen = vec![LEADER_INDEX];
    fixture.run_for(30);
    fixture.context.now_us += 100_000;
    assert_eq!(fixture.find_report_ms(), Some(51));
}

#[test]
fn it_takes_2f_plus_1_recent_reports_of_distinct_voters_in_one_view() {
    for (indexes, age_ms, is_next_view, expected) in [
        (&[0, 2, 3, 4][..], 0, false, false),
        (&[0, 2, 3, 4, 4], 0, false, false),
        (&[0, 2, 3, 4, 5], 99, false, true),
        (&[0, 2, 3, 4, 5], 100, false, false),
        (&[0, 2, 3, 4, 5], 0, true, false),
    ] {
        let mut detector = SilenceDetector::default();
        indexes.iter().for_each(|index| detector.record_report(get_bank(*index), 0));
        is_next_view.then(|| detector.reset_view());
        assert_eq!(
            detector.is_leader_reported(&build_context(1, 1000 * age_ms)),
            expected,
            "{indexes:?} {age_ms}"
        );
    }
}

#[test]
fn a_voter_reports_three_leaders_at_once_and_one_more_every_10_s() {
    let mut fixture = Fixture::new();
    let results = [0, 0, 0, 0, 10_000, 0].map(|delay_ms| {
        fixture.frozen.clear();
        fixture.run_for(500 + delay_ms);
        fixture.frozen = vec![LEADER_INDEX];
        let has_reported = fixture.run_for(310).iter().any(|(_, action)| *action == ReportLeader);
        fixture.detector.end_view(&fixture.context);
        fixture.detector.reset_view();
        has_reported
    });
    assert_eq!(results, [true, true, true, false, true, false]);
}

#[test]
fn a_silent_carrier_is_replaced_only_while_blocks_are_certified() {
    for (frozen, expected_ms) in [(vec![4], Some(70)), (vec![4, LEADER_INDEX], None)] {
        let mut fixture = Fixture::new();
        (fixture.carriers, fixture.frozen) = (vec![get_bank(4), get_bank(6)], frozen);
        let replacement =
            fixture.run_for(200).into_iter().find(|(_, action)| matches!(action, ReplaceCarrier(_)));
        assert_eq!(replacement, expected_ms.map(|time_ms| (time_ms, ReplaceCarrier(get_bank(4)))));
        assert_eq!(fixture.detector.is_silent(get_bank(4)), expected_ms.is_some());
        fixture.detector.record_message(get_bank(4), fixture.context.now_us);
        assert!(!fixture.detector.is_silent(get_bank(4)));
    }
}

#[test]
fn a_leader_is_replaced_as_a_carrier_once_it_is_reported_or_suspected() {
    let (mut fixture, leader) = (Fixture::new(), get_bank(LEADER_INDEX));
    (fixture.carriers, fixture.frozen) = (vec![leader], vec![LEADER_INDEX]);
    assert!(!fixture.run_for(80).iter().any(|(_, action)| *action == ReplaceCarrier(leader)));
    (2..6).for_each(|index| fixture.detector.record_report(get_bank(index), fixture.context.now_us));
    assert!(fixture.run_for(10).iter().any(|(_, action)| *action == ReplaceCarrier(leader)));

    let mut fixture = Fixture::new();
    let actions =
        fixture.detector.review_peers(&fixture.context, &Suspects(vec![LEADER_INDEX]), &[leader], true);
    assert_eq!(actions, [ReplaceCarrier(leader)]);
}

#[test]
fn the_next_leaders_are_pinged_once_the_leader_s_answer_is_late() {
    let mut fixture = Fixture::new();
    fixture.frozen = vec![1, 2, 4];
    let pings =
        Vec::from_iter(fixture.run_for(200).into_iter().filter(|(_, action)| matches!(action, Ping(_))));
    assert_eq!(pings, [(20, Ping(get_bank(1))), (70, Ping(get_bank(2)))]);
}

#[test]
fn a_stall_is_reported_from_60_percent_of_the_view_timeout_unless_load_or_pauses_explain_it() {
    type Case = (&'static str, fn(&mut Fixture), &'static [u64]);
    let cases: [Case; 5] = [
        ("nothing", |_| {}, &[180, 230, 280]),
        ("20,000 batches/s", |fixture| fixture.bytes_per_ms = 11_000, &[230, 280]),
        ("100,000 batches/s", |fixture| fixture.bytes_per_ms = 55_000, &[]),
        ("two pausing voters", |fixture| fixture.pause_voters(&[3, 4], 80), &[230, 280]),
        ("the leader itself", |fixture| fixture.context.own_bank = fixture.context.leader, &[]),
    ];
    for (name, prepare, expected_ms) in cases {
        let mut fixture = Fixture::new();
        prepare(&mut fixture);
        fixture.run_for(500);
        let reports_ms = (1..=40).map(|tick| 10 * tick).filter(|stall_ms| {
            fixture.run_for(10);
            fixture.detector.review_stall(&fixture.context, 1000 * stall_ms).is_some()
        });
        assert_eq!(Vec::from_iter(reports_ms), expected_ms, "{name}");
    }
}
