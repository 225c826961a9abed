use super::support::*;
use crate::{
    Settings,
    data_path::{
        lanes::{MIN_CREDIT_BYTES, Quorums},
        pacing::Pacing,
        timing::Timing,
    },
};

fn adjust_repeatedly(pacing: &mut Pacing, prepare_us: u64, block_bytes: usize) {
    for step in 0..200 {
        pacing.record_prepared_block(prepare_us, block_bytes, &build_timing(0));
        pacing.adjust_credit(0, &build_timing(step * 200_000));
    }
}

#[test]
fn the_credit_follows_the_prepare_time_within_its_limits() {
    let initial_bytes = [false, true].map(|has_lanes| Pacing::new(QUORUMS, has_lanes).get_credit_bytes());
    // Whether there are lanes, the prepare time and the size of blocks, and the expected credit.
    for (has_lanes, prepare_us, block_bytes, expected) in [
        (true, 30_000, 0, QUORUMS.compute_max_credit_bytes(0)),
        (true, 70_000, 0, initial_bytes[1]),
        (true, 150_000, 0, MIN_CREDIT_BYTES),
        (false, 150_000, 0, initial_bytes[0]),
    ] {
        let mut pacing = Pacing::new(QUORUMS, has_lanes);
        adjust_repeatedly(&mut pacing, prepare_us, block_bytes);
        assert_eq!(pacing.get_credit_bytes(), expected, "{has_lanes} {prepare_us} {block_bytes}");
    }
}

#[test]
fn a_block_without_a_certificate_shrinks_the_credit() {
    for (unprepared_us, is_shrunk) in [(60_000, false), (80_000, true)] {
        let mut pacing = Pacing::new(QUORUMS, true);
        let initial_bytes = pacing.get_credit_bytes();
        pacing.adjust_credit(unprepared_us, &build_timing(0));
        assert_eq!(pacing.get_credit_bytes() < initial_bytes, is_shrunk);
    }
}

#[test]
fn a_grant_of_the_leader_does_not_change_the_credit_that_this_node_would_grant() {
    let mut pacing = Pacing::new(QUORUMS, true);
    let initial_bytes = pacing.get_credit_bytes();
    pacing.record_grant(7);
    assert_eq!((pacing.get_granted_bytes(), pacing.get_credit_bytes()), (7, initial_bytes));
}

#[test]
fn only_a_change_of_the_data_path_resets_the_credit() {
    for (has_lanes, expected) in
        [(true, MIN_CREDIT_BYTES), (false, Pacing::new(QUORUMS, false).get_credit_bytes())]
    {
        let mut pacing = Pacing::new(QUORUMS, true);
        adjust_repeatedly(&mut pacing, 150_000, 0);
        pacing.enter_epoch(Quorums { voter_count: 5, quorum: 4, ..QUORUMS }, has_lanes);
        assert_eq!(pacing.get_credit_bytes(), expected);
    }
}

#[test]
fn the_interval_exceeds_half_a_round_trip_only_to_match_a_queue() {
    // The round trip, the prepare time, the inbound queue, the setting, and the expected interval.
    for (round_trip_us, prepare_us, inbound_queue_us, block_interval_us, expected_us) in [
        (1_000, 90_000, 0, None, 600),
        (30_000, 0, 0, None, 10_000),
        (30_000, 36_000, 0, None, 12_000),
        (30_000, 90_000, 0, None, 15_000),
        (30_000, 90_000, 20_000, None, 20_000),
        (30_000, 90_000, 80_000, None, 30_000),
        (30_000, 90_000, 0, Some(7_000), 7_000),
    ] {
        let mut pacing = Pacing::new(QUORUMS, true);
        adjust_repeatedly(&mut pacing, prepare_us, 0);
        let timing = Timing { round_trip_us, inbound_queue_us, ..build_timing(0) };
        let interval_us =
            pacing.choose_interval_us(&Settings { block_interval_us, ..Settings::default() }, &timing);
        assert!(interval_us.abs_diff(expected_us) < 10, "{interval_us}, expected {expected_us}");
    }
}

#[test]
fn blocks_overlap_on_a_wide_area_or_if_they_are_large() {
    // Whether there are lanes, the round trip, the size of blocks, the setting, and the expected depth.
    for (has_lanes, round_trip_us, block_bytes, window, expected) in [
        (true, 30_000, 0, None, 12),
        (true, 1_000, 0, None, 1),
        (true, 1_000, 1 << 20, None, 3),
        (false, 30_000, 0, None, 4),
        (false, 1_000, 0, None, 1),
        (true, 30_000, 0, Some(0), 1),
    ] {
        let mut pacing = Pacing::new(QUORUMS, has_lanes);
        pacing.record_prepared_block(0, block_bytes, &build_timing(0));
        let (settings, timing) =
            (Settings { window, ..Settings::default() }, Timing { round_trip_us, ..build_timing(0) });
        assert_eq!(
            pacing.choose_depth(&settings, &timing),
            expected,
            "{has_lanes} {round_trip_us} {block_bytes}"
        );
    }
}

#[test]
fn without_lanes_blocks_overlap_only_as_far_as_distance_explains_the_prepare_time() {
    // The prepare time at a round trip of 30 ms, the expected depth, and the expected interval in ms.
    for (prepare_us, expected) in [(1_000, (4, 10)), (61_000, (4, 20)), (101_000, (3, 50)), (130_000, (1, 0))]
    {
        let (mut pacing, settings, timing) =
            (Pacing::new(QUORUMS, false), Settings::default(), build_timing(0));
        adjust_repeatedly(&mut pacing, prepare_us, 0);
        let pace =
            (pacing.choose_depth(&settings, &timing), pacing.choose_interval_us(&settings, &timing) / 1000);
        assert_eq!(pace, expected, "{prepare_us}");
    }
}

#[test]
fn half_of_the_credit_returns_after_an_outage_but_not_after_a_shorter_stall() {
    for (stall_us, expected) in [(4_000_000, true), (900_000, false)] {
        let mut pacing = Pacing::new(QUORUMS, true);
        pacing.record_prepared_block(0, 0, &build_timing(0));
        let credit_bytes = pacing.get_credit_bytes();
        (0..stall_us).step_by(20_000).for_each(|now_us| pacing.adjust_credit(now_us, &build_timing(now_us)));
        pacing.record_prepared_block(0, 0, &build_timing(stall_us));
        assert_eq!(pacing.get_credit_bytes() >= credit_bytes / 2, expected, "{stall_us} us");
    }
}
