use meridel_types::ErrorCode;

use super::{
    overload::{MAX_OTHER_BYTES, MAX_TOTAL_BYTES},
    placement::MAX_HANDOFF_AGE_US,
    *,
};
use crate::data_path::component_tests::support::*;

const TIMEOUT_US: u64 = 200_000;

fn build_route(carrier: usize, cost_bytes: u64, grant_bytes: u64) -> Route {
    Route { carrier: get_bank(carrier), cost_bytes, grant_bytes }
}

/// Returns an outbox of bank 0 that has got `batches` at time 0, none of whose predecessors has committed.
fn build_outbox(batches: &[SignedBatch]) -> Outbox {
    let mut outbox = Outbox::new(get_bank(0));
    outbox.enter_epoch(true, QUORUMS.fault_bound);
    batches.iter().for_each(|batch| outbox.insert_batch(EntryId::from_batch(batch), batch.clone(), true, 0));
    outbox
}

/// Returns a small batch of bank 0 for each character.
fn build_batches(ids: &str) -> Vec<SignedBatch> {
    ids.chars().map(|id| build_batch(0, &id.to_string(), 1)).collect()
}

/// Offers `carrier` the backlog, and returns the ids that it gets.
fn place_batches(outbox: &mut Outbox, carrier: usize, grant_bytes: u64, now_us: u64) -> String {
    let placed = outbox.place_batches(SizeClass::Small, vec![build_route(carrier, 0, grant_bytes)], now_us);
    join_ids(placed.iter().map(|(_, batch)| batch))
}

/// Commits a block of other banks every 50 ms up to `end_us`.
fn commit_until(outbox: &mut Outbox, end_us: u64) {
    let block = [build_batch(2, "other", 1)];
    (0..=end_us).step_by(50_000).for_each(|now_us| outbox.record_commit(block.iter(), now_us));
}

fn take_refusal_codes(outbox: &mut Outbox, now_us: u64) -> Vec<ErrorCode> {
    outbox.take_refusals(TIMEOUT_US, now_us).into_iter().map(|(_, error)| error.code).collect()
}

#[test]
fn each_batch_takes_the_cheapest_route_with_a_grant() {
    let batches = build_batches("abcd");
    let size = batches[0].get_encoded_length() as u64;
    // The cost and the grant of carriers 1 and 2, and the expected carrier of each batch.
    let cases: [(_, &[usize]); 4] = [
        ([(0, 9 * size), (9 * size, 9 * size)], &[1, 1, 1, 1]),
        ([(0, 9 * size), (size + 1, 9 * size)], &[1, 1, 2, 1]),
        ([(0, 1), (9 * size, size + 1)], &[1, 2, 2]),
        ([(0, 0), (0, 0)], &[]),
    ];
    for (routes, expected) in cases {
        let mut outbox = build_outbox(&batches);
        let routes =
            std::iter::zip(1.., routes).map(|(carrier, (cost, grant))| build_route(carrier, cost, grant));
        let placed = outbox.place_batches(SizeClass::Small, routes.collect(), 0);
        assert!(
            placed.iter().map(|(carrier, _)| *carrier).eq(expected.iter().copied().map(get_bank)),
            "{expected:?}"
        );
        assert_eq!(outbox.has_backlog(SizeClass::Small), expected.len() < 4);
    }
}

#[test]
fn a_grant_is_reduced_by_the_handoffs_that_its_status_does_not_cover() {
    let batches = build_batches("a");
    let size = batches[0].get_encoded_length() as u64;
    // The echo in the status for a handoff at 1,000 us, the time, and the expected grant.
    for (echo_us, now_us, expected) in [
        (1_000, 2_000, 9_000 - size),
        (1_001, 2_000, 9_000),
        (1_001, 900_000, crate::data_path::carrier::MIN_SHARE_BYTES - size),
    ] {
        let mut outbox = build_outbox(&batches);
        place_batches(&mut outbox, 1, 1, 1_000);
        outbox.record_status(
            get_bank(1),
            [LaneStatus { handoff_bytes: 9_000, ..LaneStatus::default() }; 2],
            echo_us,
            2_000,
        );
        assert_eq!(
            outbox.carriers.build_route(get_bank(1), SizeClass::Small, 0, true, now_us).grant_bytes,
            expected
        );
    }
}

#[test]
fn lanes_rank_as_own_near_far_and_saturated() {
    let mut outbox = build_outbox(&[]);
    outbox.record_status(get_bank(3), [LaneStatus { is_saturated: true, ..LaneStatus::default() }; 2], 0, 0);
    let own_bytes = outbox.carriers.build_own_route(get_bank(0), SizeClass::Small, 1, false).cost_bytes;
    let [near_bytes, far_bytes, long_bytes, saturated_bytes] =
        [(1, 0, true), (2, 0, false), (1, 50_000, true), (3, 0, true)].map(
            |(carrier, lane_bytes, is_near)| {
                outbox
                    .carriers
                    .build_route(get_bank(carrier), SizeClass::Small, lane_bytes, is_near, 0)
                    .cost_bytes
            },
        );
    assert!([own_bytes, near_bytes, far_bytes, long_bytes, saturated_bytes].is_sorted_by(|a, b| a < b));
}

#[test]
fn a_successor_waits_only_behind_a_predecessor_that_waits_here() {
    let (first, last) = (build_batch(0, "a", 1), build_successor("c", "b"));
    let middle = build_successor("b", "a");
    // Its predecessor may be in another lane.
    let mut outbox = build_outbox(std::slice::from_ref(&middle));
    assert_eq!(place_batches(&mut outbox, 1, u64::MAX, 0), "b");
    outbox.park_entry(EntryId::from_batch(&middle), 0);
    // The voters have cached "b", so it does not leave again.
    for (batch, expected) in [(last, ""), (first.clone(), "a")] {
        outbox.insert_batch(EntryId::from_batch(&batch), batch, true, 1);
        assert_eq!(place_batches(&mut outbox, 1, u64::MAX, 1), expected);
    }
    outbox.record_commit([first].iter(), 2);
    assert_eq!(place_batches(&mut outbox, 1, u64::MAX, 2), "bc");
}

#[test]
fn a_skipped_successor_leaves_again_only_if_its_predecessor_commits_without_it() {
    let batches = [build_batch(0, "a", 1), build_successor("b", "a")];
    for (committed_count, expected, expected_count) in [(0, "", 2), (1, "b", 1), (2, "", 0)] {
        let mut outbox = build_outbox(&batches);
        place_batches(&mut outbox, 1, u64::MAX, 0);
        outbox.park_entry(EntryId::from_batch(&batches[1]), 1);
        outbox.record_commit(batches[..committed_count].iter(), 2);
        assert_eq!(
            (&*place_batches(&mut outbox, 1, u64::MAX, 3), outbox.get_batch_count()),
            (expected, expected_count)
        );
    }
}

#[test]
fn a_commit_removes_every_copy_of_its_content() {
    let copies = [build_batch(0, "b", 1), build_successor("b", "a")];
    let mut outbox = build_outbox(&copies);
    assert_eq!(outbox.get_batch_count(), 2);
    outbox.record_commit(copies[..1].iter(), 0);
    assert_eq!(
        (outbox.get_batch_count(), outbox.get_byte_count(), outbox.find_unserved_since_us()),
        (0, 0, None)
    );
}

#[test]
fn the_batches_of_a_lost_carrier_go_before_the_backlog_in_their_order() {
    let batches = build_batches("abcd");
    let mut outbox = build_outbox(&batches);
    assert_eq!([1, 2, 1].map(|carrier| place_batches(&mut outbox, carrier, 1, 0)), ["a", "b", "c"]);
    outbox.repeat_placements(|carrier| carrier == get_bank(1), 1);
    assert_eq!(place_batches(&mut outbox, 3, u64::MAX, 1), "acd");
}

#[test]
fn a_placement_is_late_when_it_is_overtaken_or_has_timed_out() {
    let batches = build_batches("ab");
    // When "b" is placed and commits, if ever; the start of the timers; the time; and whether "a" is late.
    for (overtaking_us, started_us, now_us, is_late) in [
        (None, 0, 2 * TIMEOUT_US - 1, false),
        (None, 0, 2 * TIMEOUT_US, true),
        (None, 1, 2 * TIMEOUT_US, false),
        (Some(30_000), 0, 100_000, false),
        (Some(50_000), 0, 100_000, true),
        (Some(50_000), 20_000, 100_000, false),
    ] {
        let mut outbox = build_outbox(&batches);
        place_batches(&mut outbox, 1, 1, 0);
        outbox.restart_timers(started_us);
        if let Some(time_us) = overtaking_us {
            place_batches(&mut outbox, 2, 1, time_us);
            outbox.record_commit(batches[1..].iter(), time_us);
        }
        let expected = Vec::from_iter(is_late.then(|| EntryId::from_batch(&batches[0])));
        assert_eq!(
            outbox.collect_late_entries(TIMEOUT_US, now_us),
            expected,
            "{overtaking_us:?} {started_us} {now_us}"
        );
    }
}

#[test]
fn a_late_carrier_is_avoided_for_a_while_unless_it_is_the_only_one() {
    let late_us = 2 * TIMEOUT_US;
    for (route_count, now_us, expected) in [(2, late_us, 2), (1, late_us, 1), (2, late_us + 1_000_000, 1)] {
        let mut outbox = build_outbox(&build_batches("a"));
        place_batches(&mut outbox, 1, 1, 0);
        outbox
            .collect_late_entries(TIMEOUT_US, late_us)
            .into_iter()
            .for_each(|id| outbox.repeat_entry(id, late_us));
        let routes = [build_route(1, 0, 1), build_route(2, 9, 1)][..route_count].to_vec();
        assert_eq!(outbox.place_batches(SizeClass::Small, routes, now_us)[0].0, get_bank(expected));
    }
}

#[test]
fn only_a_batch_that_has_never_left_is_refused_for_overload() {
    let batches = build_batches("a");
    let repeat_placement: Preparation = |outbox, id| {
        place_batches(outbox, 1, 1, 0);
        outbox.repeat_entry(id, 0);
    };
    type Preparation = fn(&mut Outbox, EntryId);
    // What happens at time 0, until when batches commit, and whether it is refused.
    let cases: [(Preparation, _, _); 4] = [
        (|_, _| {}, 1_000_000, true),
        (|_, _| {}, 0, false),
        (repeat_placement, 1_000_000, false),
        (Outbox::record_sharing, 1_000_000, false),
    ];
    for (index, (prepare, end_us, is_refused)) in cases.into_iter().enumerate() {
        let mut outbox = build_outbox(&batches);
        prepare(&mut outbox, EntryId::from_batch(&batches[0]));
        commit_until(&mut outbox, end_us);
        let expected = Vec::from_iter(is_refused.then_some(ErrorCode::Overloaded));
        assert_eq!(take_refusal_codes(&mut outbox, 1_000_000), expected, "case {index}");
        assert_eq!(outbox.get_batch_count(), usize::from(!is_refused));
    }
}

#[test]
fn waiting_successors_leave_room_for_their_predecessor_within_the_byte_limit() {
    let mut outbox = Outbox::new(get_bank(1));
    let successors = (0..).map(|index| build_successor(&index.to_string(), "head"));
    for successor in successors {
        if !outbox.has_capacity(&successor, true) {
            break;
        }
        outbox.insert_batch(EntryId::from_batch(&successor), successor, true, 0);
    }
    let is_full = outbox.get_byte_count() >= MAX_OTHER_BYTES[SizeClass::Small as usize];
    let is_admitted = outbox.has_capacity(&build_batch(0, "head", 1), false);
    assert_eq!((is_full, is_admitted), (false, true));
}

#[test]
fn batches_of_many_members_have_a_total_that_leaves_each_a_small_one() {
    let mut outbox = Outbox::new(get_bank(1));
    let sign_batch = |debtor_index: usize, transfer_count: usize| {
        let mut batch = CONSORTIUM.build_batch(0, "b", &vec![(1, 1); transfer_count]);
        batch.transfers.iter_mut().for_each(|transfer| transfer.reference = Some("x".repeat(140)));
        batch.debtor = BankId::from_devnet_index(debtor_index);
        batch.sign(&CONSORTIUM.secrets[0].payment_key)
    };
    let mut offer_batch = |batch: SignedBatch| {
        let is_admitted = outbox.has_capacity(&batch, false);
        if is_admitted {
            outbox.insert_batch(EntryId::from_batch(&batch), batch, false, 0);
        }
        is_admitted
    };
    let admitted_count = (2..100).take_while(|index| offer_batch(sign_batch(*index, 10_000))).count();
    // The own bank's large batch, and the first and the second small one of another.
    let results =
        [(1, 10_000), (200, 1), (200, 2)].map(|(index, count)| offer_batch(sign_batch(index, count)));
    assert_eq!(results, [true, true, false]);
    assert!((80..98).contains(&admitted_count), "{admitted_count} large batches are admitted");
    assert!(outbox.get_byte_count() < MAX_TOTAL_BYTES + (4 << 20));
}

#[test]
fn a_backlog_closes_admission_only_for_its_debtor_and_class() {
    for (end_us, expected) in [(200_000, [true; 3]), (300_000, [false, true, true])] {
        let mut outbox = build_outbox(&build_batches("a"));
        commit_until(&mut outbox, end_us);
        let offered = [(0, 1), (0, LARGE_TRANSFER_COUNT), (1, 1)]
            .map(|(debtor, count)| build_batch(debtor, "b", count));
        assert_eq!(offered.map(|batch| outbox.has_capacity(&batch, false)), expected);
        assert!(outbox.has_capacity(&build_successor("c", "b"), true));
    }
}

#[test]
fn a_successor_is_refused_only_if_its_predecessor_cannot_come_from_here() {
    let orphans = [build_successor("b", "a"), build_successor("c", "b")];
    let cycle = [build_successor("a", "b"), build_successor("b", "a")];
    let chain = [build_batch(0, "a", 1), build_successor("b", "a")];
    for (batches, now_us, expected_count) in [
        (&orphans, TIMEOUT_US - 1, 0),
        (&orphans, TIMEOUT_US, 2),
        (&cycle, TIMEOUT_US, 2),
        (&chain, TIMEOUT_US, 0),
    ] {
        let mut outbox = build_outbox(batches);
        place_batches(&mut outbox, 1, u64::MAX, 0);
        // A block skips each successor.
        let successors = batches.iter().filter(|batch| batch.predecessor.is_some());
        successors.for_each(|batch| outbox.park_entry(EntryId::from_batch(batch), 0));
        let codes = take_refusal_codes(&mut outbox, now_us);
        assert!(codes.iter().all(|code| *code == ErrorCode::PredecessorMissing));
        assert_eq!((outbox.get_batch_count(), codes.is_empty()), (2 - expected_count, expected_count == 0));
    }
}

#[test]
fn the_oldest_small_batch_of_a_debtor_without_a_commit_is_starved() {
    let batches =
        [build_batch(0, "large", LARGE_TRANSFER_COUNT), build_batch(0, "z", 1), build_batch(0, "a", 1)];
    // The debtor of a commit at 1 us, and whether the debtor is starved.
    for (debtor, is_starved) in [(0, false), (1, true)] {
        let mut outbox = build_outbox(&batches);
        outbox.record_commit([build_batch(debtor, "other", 1)].iter(), 1);
        let expected = Vec::from_iter(is_starved.then(|| EntryId::from_batch(&batches[1])));
        assert_eq!(outbox.find_starved_entries(TIMEOUT_US, TIMEOUT_US), expected);
    }
}

#[test]
fn batches_that_share_an_id_and_a_predecessor_are_each_refused_once() {
    let build_link = |amount: u64| {
        let [batch_id, predecessor] = if amount.is_multiple_of(2) { ["x", "y"] } else { ["y", "x"] };
        let batch = CONSORTIUM.build_batch(0, batch_id, &[(1, amount)]);
        meridel_types::Batch { predecessor: Some(predecessor.into()), ..batch }
            .sign(&CONSORTIUM.secrets[0].payment_key)
    };
    let batches = Vec::from_iter((1..=200).map(build_link));
    let mut outbox = build_outbox(&batches);
    place_batches(&mut outbox, 0, u64::MAX, 0);
    batches.iter().for_each(|batch| outbox.park_entry(EntryId::from_batch(batch), 0));
    assert_eq!(take_refusal_codes(&mut outbox, TIMEOUT_US).len(), batches.len());
    assert_eq!(outbox.get_batch_count(), 0);
}

#[test]
fn a_carrier_without_a_grant_does_not_replace_the_avoided_ones() {
    let late_us = 2 * TIMEOUT_US;
    for late_carrier in [0, 1] {
        let mut outbox = build_outbox(&build_batches("a"));
        place_batches(&mut outbox, late_carrier, 1, 0);
        let late = outbox.collect_late_entries(TIMEOUT_US, late_us);
        late.into_iter().for_each(|id| outbox.repeat_entry(id, late_us));
        let routes = vec![build_route(late_carrier, 0, 1), build_route(2, 0, 0)];
        assert_eq!(outbox.place_batches(SizeClass::Small, routes, late_us).len(), 1, "{late_carrier}");
    }
}

#[test]
fn refused_orphans_leave_nothing_behind_a_backlog_without_a_route() {
    let mut outbox = build_outbox(&build_batches("a"));
    for round in 1..=50 {
        let orphan = build_successor(&format!("orphan-{round}"), "absent");
        outbox.insert_batch(EntryId::from_batch(&orphan), orphan, true, (round - 1) * TIMEOUT_US);
        assert_eq!(take_refusal_codes(&mut outbox, round * TIMEOUT_US), [ErrorCode::PredecessorMissing]);
    }
    assert_eq!(outbox.classes[SizeClass::Small as usize].backlog.get_element_count(), 1);
}

#[test]
fn view_changes_do_not_hide_a_lost_batch_while_others_commit() {
    for has_commits in [true, false] {
        let mut outbox = build_outbox(&build_batches("a"));
        place_batches(&mut outbox, 1, 1, 0);
        if has_commits {
            commit_until(&mut outbox, 1_000_000);
        }
        outbox.enter_view(1_200_000);
        assert_eq!(outbox.collect_late_entries(TIMEOUT_US, 1_200_000).len(), usize::from(has_commits));
    }
}

#[test]
fn only_an_old_batch_is_repeated_in_the_own_lane() {
    for (age_us, expected_carrier) in [(MAX_HANDOFF_AGE_US / 2, 2), (MAX_HANDOFF_AGE_US, 0)] {
        let mut outbox = build_outbox(&build_batches("a"));
        place_batches(&mut outbox, 1, 1, 0);
        commit_until(&mut outbox, age_us);
        outbox.repeat_placements(|_| true, age_us);
        let routes = vec![build_route(0, 9_000, 1), build_route(2, 0, 1)];
        assert_eq!(outbox.place_batches(SizeClass::Small, routes, age_us)[0].0, get_bank(expected_carrier));
    }
}

#[test]
fn large_batches_restore_the_handoff_window_after_a_stall_without_lanes() {
    let batches = Vec::from_iter((0..40).map(|id| build_batch(0, &id.to_string(), 500)));
    let mut outbox = build_outbox(&batches);
    outbox.enter_epoch(false, QUORUMS.fault_bound);
    outbox.set_conditions(false, TIMEOUT_US);
    (0..4).for_each(|_| outbox.handoff_limits.record_stall(0, 151, false, TIMEOUT_US, 0));
    let placed_counts = Vec::from_iter((0..6).map(|round| {
        let route = outbox.build_leader_route(get_bank(1), SizeClass::Large, 1, 0);
        let placed = outbox.place_batches(SizeClass::Large, vec![route], round * 50_000);
        outbox.record_commit(placed.iter().map(|(_, batch)| batch), (round + 1) * 50_000);
        placed.len()
    }));
    assert!(placed_counts[0] == 1 && placed_counts[5] >= 3, "{placed_counts:?}");
}

#[test]
fn while_most_lanes_are_full_an_origin_hands_off_only_what_has_recently_committed() {
    let batches = Vec::from_iter((0..60).map(|id| build_batch(0, &id.to_string(), 200)));
    for (is_saturated, expected_counts) in [(true, 1..=2), (false, 8..=30)] {
        let mut outbox = build_outbox(&batches);
        outbox.set_conditions(true, TIMEOUT_US);
        outbox.record_status(get_bank(1), [LaneStatus { is_saturated, ..LaneStatus::default() }; 2], 0, 0);
        let placed_counts = [0, 50_000, 100_000].map(|now_us| {
            let placed = outbox.place_batches(SizeClass::Small, vec![build_route(1, 0, u64::MAX)], now_us);
            outbox.record_commit(placed.iter().map(|(_, batch)| batch), now_us + 50_000);
            placed.len()
        });
        assert!(expected_counts.contains(&placed_counts[0]) && placed_counts[2] >= 4, "{placed_counts:?}");
    }
}

#[test]
fn a_gap_between_commits_extends_the_limits_on_waits_only_with_lanes() {
    for (has_lanes, expected_us) in [(true, 2_000_000), (false, 0)] {
        let mut outbox = build_outbox(&build_batches("a"));
        outbox.set_conditions(has_lanes, TIMEOUT_US);
        outbox.record_commit([build_batch(2, "other", 1)].iter(), 2_000_000);
        assert_eq!(outbox.outage_allowance.get_us(), expected_us, "has_lanes is {has_lanes}");
    }
}
