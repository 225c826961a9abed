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
    let initial_bytes = Pacing::new(QUORUMS).get_credit_bytes();
    // The prepare time and the size of blocks, and the expected credit.
    for (prepare_us, block_bytes, expected) in [
        (30_000, 0, QUORUMS.compute_max_credit_bytes(0)),
        (70_000, 0, initial_bytes),
        (150_000, 0, MIN_CREDIT_BYTES),
    ] {
        let mut pacing = Pacing::new(QUORUMS);
        adjust_repeatedly(&mut pacing, prepare_us, block_bytes);
        assert_eq!(pacing.get_credit_bytes(), expected, "{prepare_us} {block_bytes}");
    }
}

#[test]
fn a_block_without_a_certificate_shrinks_the_credit() {
    for (unprepared_us, is_shrunk) in [(60_000, false), (80_000, true)] {
        let mut pacing = Pacing::new(QUORUMS);
        let initial_bytes = pacing.get_credit_bytes();
        pacing.adjust_credit(unprepared_us, &build_timing(0));
        assert_eq!(pacing.get_credit_bytes() < initial_bytes, is_shrunk);
    }
}

#[test]
fn a_grant_of_the_leader_does_not_change_the_credit_that_this_node_would_grant() {
    let mut pacing = Pacing::new(QUORUMS);
    let initial_bytes = pacing.get_credit_bytes();
    pacing.record_grant(7);
    assert_eq!((pacing.get_granted_bytes(), pacing.get_credit_bytes()), (7, initial_bytes));
}

#[test]
fn an_epoch_keeps_the_credit() {
    let mut pacing = Pacing::new(QUORUMS);
    adjust_repeatedly(&mut pacing, 150_000, 0);
    pacing.enter_epoch(Quorums { voter_count: 5, quorum: 4, ..QUORUMS });
    assert_eq!(pacing.get_credit_bytes(), MIN_CREDIT_BYTES);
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
        let mut pacing = Pacing::new(QUORUMS);
        adjust_repeatedly(&mut pacing, prepare_us, 0);
        let timing = Timing { round_trip_us, inbound_queue_us, ..build_timing(0) };
        let interval_us =
            pacing.choose_interval_us(&Settings { block_interval_us, ..Settings::default() }, &timing);
        assert!(interval_us.abs_diff(expected_us) < 10, "{interval_us}, expected {expected_us}");
    }
}

#[test]
fn blocks_overlap_on_a_wide_area_or_if_they_are_large() {
    // The round trip, the size of blocks, the setting, and the expected depth.
    for (round_trip_us, block_bytes, window, expected) in
        [(30_000, 0, None, 12), (1_000, 0, None, 1), (1_000, 1 << 20, None, 3), (30_000, 0, Some(0), 1)]
    {
        let mut pacing = Pacing::new(QUORUMS);
        pacing.record_prepared_block(0, block_bytes, &build_timing(0));
        let (settings, timing) =
            (Settings { window, ..Settings::default() }, Timing { round_trip_us, ..build_timing(0) });
        assert_eq!(pacing.choose_depth(&settings, &timing), expected, "{round_trip_us} {block_bytes}");
    }
}
