use super::*;
use crate::testing::{Fixture, get_bank};

/// Bank 0 of seven voters with f = 2. The banks 1 to 4 are 2 ms away.
fn build_fixture(last_distances_ms: [u64; 2]) -> Fixture {
    let mut fixture = Fixture::new(7, 2);
    for (index, distance_ms) in std::iter::zip(1.., [2; 4].into_iter().chain(last_distances_ms)) {
        fixture.peers.record_pong(get_bank(index), 1, &fixture.epoch, 1 + 1000 * distance_ms);
    }
    fixture
}

fn compute_distance_ms(fixture: &mut Fixture, now_ms: u64) -> u64 {
    fixture.peers.update_quorum_distance(&fixture.epoch, 1000 * now_ms);
    fixture.peers.get_distance_us() / 1000
}

fn build_waits(wait_ms: u64) -> CommitWaits {
    CommitWaits { total_us: 1000 * wait_ms, phase_us: 1000 * wait_ms }
}

/// Records two commits of `leader`, the second at `now_ms`.
fn record_commits(fixture: &mut Fixture, leader: usize, wait_ms: u64, now_ms: u64) {
    for time_us in [1000 * now_ms - MIN_RUN_US, 1000 * now_ms] {
        fixture.peers.record_commit(get_bank(leader), build_waits(wait_ms), time_us);
    }
}

#[test]
fn the_distance_is_that_of_the_voters_that_can_vote() {
    type Case = (&'static str, fn(&mut Peers, BankId), u64);
    let cases: [Case; 6] = [
        ("nothing", |_, _| {}, 2),
        ("a closed connection", |peers, bank| _ = peers.record_connection(bank, false), 100),
        ("an ignored ping", |peers, bank| _ = peers.record_ping(bank, 0), 100),
        ("a recent ping", |peers, bank| _ = peers.record_ping(bank, 600_000), 2),
        ("a start", |peers, bank| _ = peers.record_health_report(bank, MemberState::Recovering, true), 100),
        ("a lag", |peers, bank| _ = peers.record_health_report(bank, MemberState::CatchingUp, true), 2),
    ];
    for (name, apply_event, expected_ms) in cases {
        let mut fixture = build_fixture([100, 200]);
        apply_event(&mut fixture.peers, get_bank(1));
        assert_eq!(compute_distance_ms(&mut fixture, 1_000), expected_ms, "{name}");
    }
}

#[test]
fn false_pongs_count_only_beside_a_further_fault_and_up_to_a_limit() {
    let mut fixture = build_fixture([60_000, 60_000]);
    for (index, expected_ms) in [(1, 2), (2, 500), (3, 500), (4, 2)] {
        assert_eq!(compute_distance_ms(&mut fixture, 60_000), expected_ms, "before bank {index} leaves");
        fixture.peers.record_connection(get_bank(index), false);
    }
}

#[test]
fn commits_raise_the_distance_only_under_this_node_or_more_than_f_leaders() {
    let cases: [(&[usize], u64); 4] = [(&[5], 2), (&[5, 6, 5], 2), (&[5, 6, 1], 200), (&[0], 200)];
    for (leaders, expected_ms) in cases {
        let mut fixture = build_fixture([100, 200]);
        for (second, &leader) in std::iter::zip(1.., leaders) {
            record_commits(&mut fixture, leader, 450, 1000 * second);
        }
        assert_eq!(compute_distance_ms(&mut fixture, 5_000), expected_ms, "{leaders:?}");
    }
}

#[test]
fn voters_with_false_pongs_cannot_raise_the_distance_beyond_the_commits() {
    for (wait_ms, expected_ms) in [(32, 2), (50, 50)] {
        let mut fixture = build_fixture([9_000, 9_000]);
        record_commits(&mut fixture, 0, wait_ms, 10_000);
        assert_eq!(compute_distance_ms(&mut fixture, 10_000), expected_ms);
        record_commits(&mut fixture, 0, wait_ms + 800 * u64::from(expected_ms > 2), 11_000);
        assert_eq!(
            compute_distance_ms(&mut fixture, 11_000),
            expected_ms,
            "later commits have waited longer"
        );
    }
}

#[test]
fn neither_one_stall_nor_busy_processors_are_distance() {
    let mut fixture = build_fixture([100, 200]);
    (0..12).for_each(|index| {
        fixture.peers.record_commit(get_bank(0), build_waits(900), 1_000_000 + 100 * index)
    });
    assert_eq!(compute_distance_ms(&mut fixture, 1_100), 2);
    let mut fixture = build_fixture([2, 2]);
    record_commits(&mut fixture, 0, 900, 1_000);
    assert_eq!(compute_distance_ms(&mut fixture, 1_100), 2);
}

#[test]
fn a_raised_distance_outlasts_a_few_votes() {
    let mut fixture = build_fixture([100, 200]);
    record_commits(&mut fixture, 0, 100, 1_000);
    for (now_ms, expected_ms) in [(2_000, 100), (20_999, 100), (21_000, 2)] {
        record_commits(&mut fixture, 0, 5, now_ms);
        assert_eq!(compute_distance_ms(&mut fixture, now_ms), expected_ms, "at {now_ms} ms");
    }
}

#[test]
fn a_peer_s_distance_follows_a_longer_route_and_not_a_busy_host() {
    // The samples after a first one of 30 ms, and the expected distance.
    let cases: [(&[u64], u64); 5] =
        [(&[20], 20), (&[48], 36), (&[900; 5], 60), (&[150; 6], 150), (&[900, 30], 30)];
    for (samples_ms, expected_ms) in cases {
        let mut round_trips = RoundTrips::default();
        [&[30], samples_ms]
            .concat()
            .iter()
            .for_each(|sample_ms| round_trips.record_sample(1000 * sample_ms, 0));
        assert_eq!(round_trips.get_min_us().map(|us| us / 1000), Some(expected_ms), "{samples_ms:?}");
    }
}

#[test]
fn a_longer_route_drops_the_earlier_samples() {
    let mut round_trips = RoundTrips::default();
    for (sample_us, now_us) in [(30_000, 1), (150_000, 2), (170_000, 3)] {
        round_trips.record_sample(sample_us, now_us);
    }
    for (start_us, expected_us) in [(2, 150_000), (9, 170_000)] {
        round_trips.drop_samples_before(start_us);
        assert_eq!(round_trips.get_min_us(), Some(expected_us));
    }
}
