use super::{HealthAction::*, *};
use crate::testing::{Fixture, get_bank};

const HEALTHY: OwnCondition = OwnCondition {
    progress: Progress {
        epoch: 0,
        view: 0,
        highest_rank: Rank { view: 0, height: 0 },
        committed_rank: Rank { view: 0, height: 0 },
        ledger_size: 0,
    },
    phase: NodePhase::Voting,
    is_recovering: false,
    has_lost_data: false,
    has_full_history: true,
    is_key_unavailable: false,
    is_observer_key_missing: false,
    disk_wait_us: 0,
};

/// Returns four voters, all of which report that they vote.
fn build_fixture() -> Fixture {
    let mut fixture = Fixture::new(4, 1);
    (1..4)
        .for_each(|index| _ = fixture.peers.record_health_report(get_bank(index), MemberState::Voting, true));
    fixture
}

fn review_at(health: &mut Health, fixture: &Fixture, own: &OwnCondition, now_ms: u64) -> Vec<HealthAction> {
    health.review_condition(
        own,
        &fixture.epoch,
        &fixture.peers,
        Now { monotonic_us: 1000 * now_ms, unix_ms: now_ms },
    )
}

#[test]
fn the_gravest_condition_gives_the_own_state() {
    let stalled = OwnCondition { disk_wait_us: SYNC_TIMEOUT_US, ..HEALTHY };
    let fenced = OwnCondition { phase: NodePhase::Fenced, ..stalled };
    let without_key = OwnCondition { is_key_unavailable: true, ..fenced };
    for (own, expected) in [
        (HEALTHY, MemberState::Voting),
        (OwnCondition { phase: NodePhase::Observing, ..HEALTHY }, MemberState::Observing),
        (stalled, MemberState::Lagging),
        (fenced, MemberState::Fenced),
        (without_key, MemberState::HsmUnavailable),
        (OwnCondition { has_lost_data: true, ..without_key }, MemberState::DataLoss),
    ] {
        let mut health = Health::default();
        review_at(&mut health, &build_fixture(), &own, 0);
        assert_eq!(health.get_report(), Some((expected, true)));
    }
}

#[test]
fn changes_are_counted_and_reported_once() {
    let (fixture, mut health) = (build_fixture(), Health::default());
    let stalled = OwnCondition { disk_wait_us: SYNC_TIMEOUT_US, ..HEALTHY };
    let steps: [(u64, OwnCondition, &[HealthAction]); 10] = [
        (0, OwnCondition { phase: NodePhase::CatchingUp, ..HEALTHY }, &[SendReport]),
        (1, HEALTHY, &[SyncLog, SendReport]),
        (10_000, HEALTHY, &[]),
        (10_001, HEALTHY, &[SendReport]),
        (10_002, stalled, &[CountEvent(DISK_STALL_COUNTER), SendReport]),
        (10_003, stalled, &[]),
        (10_004, HEALTHY, &[CountEvent(ENDED_DISK_STALL_COUNTER), SendReport]),
        (
            10_005,
            OwnCondition { is_observer_key_missing: true, ..HEALTHY },
            &[CountEvent(MISSING_KEY_COUNTER)],
        ),
        (10_006, HEALTHY, &[CountEvent(ENDED_MISSING_KEY_COUNTER)]),
        (10_007, OwnCondition { has_full_history: false, ..HEALTHY }, &[SendReport]),
    ];
    for (now_ms, own, expected) in steps {
        assert_eq!(review_at(&mut health, &fixture, &own, now_ms), expected, "at {now_ms} ms");
    }
}

#[test]
fn this_node_lags_only_behind_an_old_claim_of_more_than_f_voters() {
    for (claim_count, expected) in [(1, MemberState::Voting), (2, MemberState::Lagging)] {
        let (mut fixture, mut health) = (build_fixture(), Health::default());
        let claim = Progress { epoch: 1, ..Progress::default() };
        (1..=claim_count)
            .for_each(|index| fixture.peers.record_progress(get_bank(index), claim, &claim, false));
        review_at(&mut health, &fixture, &HEALTHY, 0);
        assert_eq!(health.get_own_state(&HEALTHY), MemberState::Voting);
        review_at(&mut health, &fixture, &HEALTHY, BASELINE_INTERVAL_US / 1000);
        assert_eq!(health.get_own_state(&HEALTHY), expected, "{claim_count} claims");
    }
}

#[test]
fn the_quorum_is_lost_with_more_than_f_voters_disconnected() {
    let cases: [(usize, &[HealthAction]); 2] = [(1, &[]), (2, &[CountEvent(LOST_QUORUM_COUNTER)])];
    for (lost_count, expected) in cases {
        let (mut fixture, mut health) = (build_fixture(), Health::default());
        (1..=lost_count).for_each(|index| _ = fixture.peers.record_connection(get_bank(index), false));
        review_at(&mut health, &fixture, &HEALTHY, 0);
        assert_eq!(review_at(&mut health, &fixture, &HEALTHY, 1_500), expected);
        assert_eq!(usize::from(count_full_copies(&HEALTHY, &fixture.epoch, &fixture.peers)), 4 - lost_count);
    }
}

#[test]
fn an_empty_block_ends_only_the_wait_of_a_read() {
    let (fixture, mut health) = (build_fixture(), Health::default());
    review_at(&mut health, &fixture, &HEALTHY, 1);
    let progress = Progress { committed_rank: Rank { view: 0, height: 1 }, ..Progress::default() };
    review_at(&mut health, &fixture, &OwnCondition { progress, ..HEALTHY }, 7);
    for (marker_us, items_us, expected_us) in [
        (None, [None, None], None),
        (Some(0), [None, None], Some(3_000)),
        (Some(0), [None, Some(0)], Some(9_000)),
        (None, [Some(8_000), Some(9_000)], Some(2_000)),
    ] {
        assert_eq!(health.compute_commit_wait_us(marker_us, items_us, 10_000), expected_us);
    }
}
