use meridel_types::Rank;

use super::*;
use crate::testing::{Fixture, get_bank};

fn build_progress(epoch: u64, height: u64) -> Progress {
    Progress { epoch, committed_rank: Rank { view: 0, height }, ..Progress::default() }
}

#[test]
fn observations_override_the_reported_state() {
    type Case = (&'static str, fn(&mut Peers, BankId), u64, MemberState);
    let cases: [Case; 8] = [
        ("only the report", |_, _| {}, 0, MemberState::Voting),
        (
            "a closed connection",
            |peers, bank| _ = peers.record_connection(bank, false),
            0,
            MemberState::Disconnected,
        ),
        (
            "a recent ping",
            |peers, bank| _ = peers.record_ping(bank, 0),
            PING_TIMEOUT_US - 1,
            MemberState::Voting,
        ),
        (
            "an old ping",
            |peers, bank| _ = peers.record_ping(bank, 0),
            PING_TIMEOUT_US,
            MemberState::Unresponsive,
        ),
        (
            "a message after a ping",
            |peers, bank| _ = peers.record_ping(bank, 0) && peers.record_message(bank, 1),
            PING_TIMEOUT_US,
            MemberState::Voting,
        ),
        ("a ban", |peers, bank| _ = peers.ban_peer(bank, 0), BAN_US - 1, MemberState::Unresponsive),
        ("an expired ban", |peers, bank| _ = peers.ban_peer(bank, 0), BAN_US, MemberState::Voting),
        (
            "an old commit",
            |peers, bank| peers.record_progress(bank, Progress::default(), &Progress::default(), true),
            0,
            MemberState::Lagging,
        ),
    ];
    for (name, apply_event, now_us, expected) in cases {
        let (mut peers, bank) = (Fixture::new(4, 1).peers, get_bank(1));
        peers.record_health_report(bank, MemberState::Voting, true);
        apply_event(&mut peers, bank);
        assert_eq!(peers.find_peer(bank).unwrap().get_state(now_us), expected, "{name}");
    }
}

#[test]
fn messages_of_banned_and_unknown_banks_are_dropped() {
    let mut peers = Fixture::new(4, 1).peers;
    peers.ban_peer(get_bank(1), 0);
    for (index, now_us, expected) in [(1, BAN_US - 1, false), (1, BAN_US, true), (2, 0, true), (9, 0, false)]
    {
        assert_eq!(peers.record_message(get_bank(index), now_us), expected, "bank {index} at {now_us}");
    }
}

#[test]
fn connected_voters_and_other_members_are_pinged_in_separate_turns() {
    let Fixture { epoch, mut peers, .. } = Fixture::new(4, 1);
    peers.record_connection(get_bank(2), false);
    for index in [7, 8, 9] {
        peers.add_peer(get_bank(index));
        peers.record_connection(get_bank(index), true);
    }
    for (now_ms, expected) in [(0, Some([1, 7])), (49, None), (50, Some([3, 8])), (100, Some([1, 9]))] {
        let expected = expected.map(|indexes| indexes.map(get_bank).to_vec());
        assert_eq!(peers.poll_pings(&epoch, 50, 1000 * now_ms), expected, "at {now_ms} ms");
    }
}

#[test]
fn one_slow_sample_or_voter_does_not_move_the_round_trip() {
    let Fixture { epoch, mut peers, .. } = Fixture::new(4, 1);
    // The voter, the times of the ping and the pong in ms, whether that is a jump, and the median in ms.
    for (index, id_ms, now_ms, expected_jump, expected_ms) in [
        (1, 1, 31, true, 0),
        (2, 1, 31, true, 30),
        (3, 1, 901, true, 30),
        (1, 1_000, 1_500, true, 30),
        (1, 1_000, 1_600, false, 30),
        (1, 9_000, 2_000, false, 30),
        (1, 2_000, 2_500, false, 500),
    ] {
        let has_jumped = peers.record_pong(get_bank(index), 1000 * id_ms, &epoch, 1000 * now_ms);
        assert_eq!((has_jumped, peers.round_trip_us), (expected_jump, 1000 * expected_ms), "at {now_ms} ms");
    }
}

#[test]
fn a_jump_speeds_up_only_a_long_round_and_only_for_a_voter() {
    let cases: [(usize, u64, &[usize]); 3] = [(3, 666, &[]), (3, 667, &[3, 1, 2]), (9, 667, &[])];
    for (index, interval_ms, expected) in cases {
        let Fixture { epoch, mut peers, .. } = Fixture::new(4, 1);
        let expected = Vec::from_iter(expected.iter().copied().map(get_bank));
        assert_eq!(peers.select_jump_pings(get_bank(index), &epoch, interval_ms), expected);
    }
}

#[test]
fn a_peer_needs_a_catch_up_beyond_the_distance_of_votes() {
    let own = build_progress(1, MAX_VOTE_DISTANCE + 5);
    for (epoch, height, expected) in [(1, 5, false), (1, 4, true), (0, 1_000, true), (2, 0, false)] {
        let (mut peers, bank) = (Fixture::new(4, 1).peers, get_bank(1));
        peers.record_progress(bank, build_progress(epoch, height), &own, false);
        assert_eq!(peers.by_bank[&bank].needs_catch_up, expected, "epoch {epoch}, height {height}");
        peers.record_current_vote(bank);
        assert!(!peers.by_bank[&bank].needs_catch_up);
    }
}

#[test]
fn the_oldest_unreached_claim_is_kept() {
    let mut peers = Fixture::new(4, 1).peers;
    // The claimed height, the own height, and whether the claim is recorded.
    for (height, own_height, expected) in [(3, 3, false), (5, 3, true), (9, 4, false), (9, 5, true)] {
        let is_recorded =
            peers.record_claim(get_bank(1), build_progress(0, height), &build_progress(0, own_height), 0);
        assert_eq!(is_recorded, expected, "{height} at {own_height}");
    }
}
