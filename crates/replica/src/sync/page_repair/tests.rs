use meridel_types::BankId;

use super::{PageRepair, RepairAction, RepairContext};
use crate::{RepairStep, StoredRange, nonces::Nonces, testing::get_bank};

/// A request expires after twice this time.
const TIMEOUT_US: u64 = 100_000;

fn build_range(offset: u64) -> StoredRange {
    StoredRange { position: 0, offset, length: 8 }
}

/// Voters 1 and 2 and member 4 are connected, and voter 3 is not.
fn handle_step(repair: &mut PageRepair, step: RepairStep, now_us: u64) -> Option<RepairAction> {
    let context = RepairContext {
        now_us,
        base_timeout_us: TIMEOUT_US,
        voters: &[1, 2, 3].map(get_bank),
        observers: &[get_bank(4)],
        is_connected: &|bank| bank != get_bank(3),
    };
    repair.handle_step(step, &context, &mut Nonces::new([now_us as u8; 32]))
}

fn request_bytes(repair: &mut PageRepair, offset: u64, now_us: u64) -> Option<BankId> {
    match handle_step(repair, RepairStep::Needs(build_range(offset)), now_us).expect("no request is open") {
        RepairAction::Request(bank, _) => Some(bank),
        RepairAction::Postpone => None,
    }
}

#[test]
fn each_peer_is_asked_once_the_voters_first_and_the_next_round_waits_twice_as_long() {
    let mut repair = PageRepair::default();
    let mut banks = [0, 2, 4, 6].map(|count| request_bytes(&mut repair, 0, count * TIMEOUT_US));
    banks[..2].sort();
    assert_eq!(banks, [Some(get_bank(1)), Some(get_bank(2)), Some(get_bank(4)), None]);
    request_bytes(&mut repair, 0, 20 * TIMEOUT_US).unwrap();
    for (now_us, expected) in [(24 * TIMEOUT_US - 1, false), (24 * TIMEOUT_US, true)] {
        assert_eq!(handle_step(&mut repair, RepairStep::Needs(build_range(0)), now_us).is_some(), expected);
    }
}

#[test]
fn a_peer_stays_the_source_until_its_bytes_are_rejected() {
    let mut repair = PageRepair::default();
    let source = request_bytes(&mut repair, 0, 0).unwrap();
    let responses = [(get_bank(4), 0), (source, 8), (source, 0), (source, 0)];
    let are_accepted = responses
        .map(|(bank, offset)| repair.accept_response(bank, build_range(offset), &[1], TIMEOUT_US, 0));
    assert_eq!(are_accepted, [false, false, true, false]);
    assert!((1..10).all(|index| request_bytes(&mut repair, 8 * index, index) == Some(source)));
    handle_step(&mut repair, RepairStep::Rejected, 10);
    assert!(
        (10..20).all(|index| request_bytes(&mut repair, 8 * index, index).is_some_and(|bank| bank != source))
    );
}

#[test]
fn only_the_repair_of_the_last_page_is_reported() {
    let mut repair = PageRepair::default();
    for (damaged_count, expected) in [(0, false), (2, false), (1, false), (0, true), (0, false)] {
        assert_eq!(repair.record_damaged_count(damaged_count), expected);
        assert_eq!(repair.find_deadline_us().is_some(), damaged_count > 0);
    }
}
