use meridel_types::{Hash, Item};

use super::support::*;
use crate::{
    Work,
    data_path::inline_work::{
        Duty::{self, *},
        InlineWork, compute_debtor_key,
    },
};

/// Later than any batch is due.
const LATE_US: u64 = 2_000_000;

fn build_inline_work(elements: &[(Work, Duty)]) -> InlineWork {
    let mut inline_work = InlineWork::default();
    inline_work.set_voter_count(QUORUMS.voter_count);
    for (index, (work, duty)) in elements.iter().enumerate() {
        assert!(inline_work.insert_work(work.clone(), get_bank(index), *duty, 0));
    }
    inline_work
}

fn build_marker(index: u64) -> Work {
    Work::ReadMarker(Hash::digest_parts(&[&index.to_le_bytes()]))
}

fn build_proof(offender: usize) -> Work {
    Work::Item(Item::Proof(Box::new(CONSORTIUM.build_proof(offender))))
}

fn build_watched_batch(debtor: usize, batch_id: &str, transfer_count: usize) -> Work {
    Work::Item(Item::Batch(build_batch(debtor, batch_id, transfer_count)))
}

#[test]
fn each_source_has_a_fixed_number_of_markers() {
    // The duty, the time between markers, and the expected number that are taken of 100.
    for (duty, interval_us, expected) in
        [(Own, 0, 4), (Own, 10_000, 16), (Watched, 1_000_000, 1), (Forwarded, 0, 36)]
    {
        let mut inline_work = build_inline_work(&[]);
        let is_taken = |index: &u64| {
            inline_work.insert_work(build_marker(*index), get_bank(0), duty, index * interval_us)
        };
        assert_eq!((0..100).filter(is_taken).count(), expected, "{duty:?}");
        assert!(inline_work.insert_work(build_marker(100), get_bank(1), duty, 100 * interval_us));
    }
}

#[test]
fn only_a_smaller_batch_replaces_the_watched_one_of_its_debtor() {
    let first = build_watched_batch(0, "a", 5);
    // The second batch, and whether each of the two is held afterwards.
    for (second, expected) in [
        (first.clone(), [true, true]),
        (build_watched_batch(0, "b", 5), [true, false]),
        (build_watched_batch(0, "b", 4), [false, true]),
        (build_watched_batch(1, "b", 9), [true, true]),
    ] {
        let mut inline_work = build_inline_work(&[(first.clone(), Watched)]);
        assert_eq!(inline_work.insert_work(second.clone(), get_bank(1), Watched, 0), expected[1]);
        assert_eq!([&first, &second].map(|work| inline_work.contains_work(work)), expected);
    }
}

#[test]
fn a_batch_is_proposed_once_after_its_delay_and_never_in_a_halt() {
    let elements = [(build_watched_batch(0, "a", 1), Forwarded), (build_proof(1), Forwarded)];
    for (is_halted, now_us, first_index) in [(false, 0, 1), (false, LATE_US, 0), (true, LATE_US, 1)] {
        let mut inline_work = build_inline_work(&elements);
        let expected = Vec::from_iter(elements[first_index..].iter().map(|(work, _)| work.clone()));
        assert_eq!(inline_work.take_proposable(usize::MAX, is_halted, now_us), expected);
        assert_eq!(inline_work.take_proposable(usize::MAX, is_halted, now_us), []);
        // The batch's delay starts again in each view.
        inline_work.enter_view(true, now_us);
        let (proof, batch) = (elements[1].0.clone(), elements[0].0.clone());
        assert_eq!(inline_work.take_proposable(usize::MAX, is_halted, now_us), [proof]);
        let expected = Vec::from_iter((!is_halted).then_some(batch));
        assert_eq!(inline_work.take_proposable(usize::MAX, is_halted, now_us + LATE_US), expected);
    }
}

#[test]
fn known_work_gains_the_stricter_duty() {
    // The two duties, whether the work outlasts a view change at a follower, and whether it is the node's own.
    for (first, second, expected) in [
        (Forwarded, Forwarded, (false, false)),
        (Forwarded, Watched, (true, false)),
        (Watched, Own, (true, true)),
        (Own, Forwarded, (true, true)),
    ] {
        let mut inline_work = build_inline_work(&[(build_proof(1), first), (build_proof(1), second)]);
        inline_work.enter_view(false, 1_000);
        let (any_us, own_us) = inline_work.measure_waits_us(false, 3_000);
        assert_eq!((any_us, own_us), (2_000 * u64::from(expected.0), 2_000 * u64::from(expected.1)));
        assert_eq!(inline_work.has_proof(get_bank(1)), expected.0);
    }
}

#[test]
fn work_is_forwarded_again_until_a_block_has_it() {
    let mut inline_work = build_inline_work(&[(build_proof(1), Own)]);
    for (now_us, expected_count) in [(0, 1), (999, 0), (1_000, 1)] {
        assert_eq!(inline_work.take_forwards(1_000, false, now_us).len(), expected_count);
    }
    inline_work.mark_unsent();
    assert_eq!(inline_work.take_forwards(1_000, false, 1_001).len(), 1);
    inline_work.mark_ordered(&build_proof(1).compute_key());
    assert_eq!(
        (inline_work.take_forwards(1_000, false, 9_000), inline_work.measure_waits_us(false, 9_000)),
        (vec![], (0, 0))
    );
}

#[test]
fn the_oldest_own_marker_and_item_go_to_every_voter_once_in_each_timeout() {
    let elements = [
        (build_proof(0), Watched),
        (build_proof(1), Own),
        (build_proof(2), Own),
        (build_marker(0), Own),
        (build_marker(1), Own),
    ];
    let mut inline_work = build_inline_work(&elements);
    for (now_us, is_due) in [(999, false), (1_000, true), (1_999, false), (2_000, true)] {
        let expected = if is_due { vec![build_proof(1), build_marker(0)] } else { Vec::new() };
        assert_eq!(inline_work.take_overdue(1_000, true, now_us), expected, "{now_us}");
    }
}

#[test]
fn a_removal_returns_all_that_the_work_has_counted() {
    let elements =
        [build_proof(1), build_marker(0), build_watched_batch(2, "a", 1)].map(|work| (work, Watched));
    let mut inline_work = build_inline_work(&elements);
    inline_work.remove_item(&Item::Batch(build_batch(2, "other", 1)));
    assert_eq!(inline_work.list_debtors(), [get_bank(2)]);
    for key in [build_proof(1).compute_key(), build_marker(0).compute_key(), compute_debtor_key(get_bank(2))]
    {
        inline_work.remove_key(&key);
    }
    assert_eq!(
        (inline_work.get_count(), inline_work.get_byte_count(), inline_work.get_proof_count()),
        (0, 0, 0)
    );
    assert!(inline_work.can_take_marker(get_bank(1), Watched, LATE_US));
}
