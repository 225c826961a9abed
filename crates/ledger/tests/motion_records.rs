//! The records that make a motion execute once: those of a bank's freezes, and the bound on all others.

mod support;

use meridel_ledger::{Execution, MAX_MOTION_COUNT, Unorderable};
use meridel_types::{
    testing::{TEST_TIME_MS, get_euro},
    *,
};
use support::{Fixture, get_bank, get_error_code};

const AHEAD_MS: u64 = TEST_TIME_MS + 10 * DAY_MS;

fn build_funding() -> MotionAction {
    MotionAction::Fund { bank: get_bank(0), currency: get_euro(), amount: 1 }
}

/// Executes one block of fundings without approvals, and returns them.
fn execute_fundings(fixture: &mut Fixture, expiries_ms: impl Iterator<Item = u64>) -> Vec<Item> {
    let mut execution = Execution::new(&fixture.ledger);
    execution.advance_time(fixture.time_ms);
    let motion = fixture.consortium.approve_motion(build_funding(), 0).motion;
    let items =
        std::iter::zip(u128::from(fixture.ledger.get_size()).., expiries_ms).map(|(nonce, expires_at_ms)| {
            let motion = Motion { nonce: Nonce(nonce.to_be_bytes()), expires_at_ms, ..motion.clone() };
            let item = Item::Motion(Box::new(SignedMotion { motion, approvals: Vec::new() }));
            assert_eq!(execution.apply_certified_item(&item, &fixture.records), Ok(Ok(())));
            item
        });
    let items = items.collect();
    fixture.ledger = execution.finish().ledger;
    items
}

fn reset_time(fixture: &mut Fixture) {
    fixture.apply_motion(MotionAction::ResetTime { from_ms: fixture.time_ms, to_ms: TEST_TIME_MS }).unwrap();
    fixture.cross_boundary();
    fixture.restore_from_snapshot();
    fixture.time_ms = TEST_TIME_MS;
}

/// Freezes and unfreezes `bank`, and returns the freeze.
fn toggle_freeze(fixture: &mut Fixture, bank: BankId) -> Result<Item, Unorderable> {
    let (freeze, position) = (fixture.build_motion(MotionAction::Freeze { bank }), fixture.ledger.get_size());
    fixture.decide_item(freeze.clone())?;
    assert!(fixture.ledger.list_restricted_members().contains_key(&bank));
    fixture.apply_motion(MotionAction::Unfreeze { bank, position })?;
    Ok(freeze)
}

#[test]
fn after_a_reset_a_new_freeze_passes_and_an_old_one_does_not() {
    for version in [4, 5] {
        let (mut fixture, bank) = (Fixture::with_rules(4, 1, version), get_bank(1));
        let old_freeze = toggle_freeze(&mut fixture, bank).unwrap();
        execute_fundings(&mut fixture, std::iter::repeat_n(TEST_TIME_MS + 7 * DAY_MS, 1_040));
        fixture.time_ms = AHEAD_MS;
        reset_time(&mut fixture);
        let (replay, new_freeze) = (fixture.decide_item(old_freeze), toggle_freeze(&mut fixture, bank));
        if version == 4 {
            assert_eq!([get_error_code(replay), get_error_code(new_freeze)], [ErrorCode::MotionExpired; 2]);
        } else {
            assert_eq!((replay, new_freeze.err()), (Err(Unorderable::Duplicate { position: 0 }), None));
            assert_eq!(fixture.ledger.list_decision_positions(3), [1_042, 1_043, 1_044]);
        }
    }
}

#[test]
fn a_deleted_freeze_never_executes_again_and_blocks_no_other_bank() {
    let mut fixture = Fixture::new(4, 1);
    let freezes = Vec::from_iter((0..20).map(|_| {
        fixture.time_ms += DAY_MS;
        toggle_freeze(&mut fixture, get_bank(1)).unwrap()
    }));
    reset_time(&mut fixture);
    toggle_freeze(&mut fixture, get_bank(2)).unwrap();
    fixture.apply_motion(build_funding()).unwrap();
    for (position, freeze) in std::iter::zip((0..).step_by(2), freezes) {
        match fixture.decide_item(freeze) {
            result if position < 8 => assert_eq!(get_error_code(result), ErrorCode::MotionExpired),
            result => assert_eq!(result, Err(Unorderable::Duplicate { position })),
        }
    }
}

#[test]
fn a_freeze_from_before_the_upgrade_stays_executed() {
    let mut fixture = Fixture::with_rules(4, 1, 4);
    let freeze = toggle_freeze(&mut fixture, get_bank(1)).unwrap();
    upgrade_rules(&mut fixture);
    assert_eq!(fixture.decide_item(freeze), Err(Unorderable::Duplicate { position: 0 }));
}

#[test]
fn the_records_are_bounded_and_no_motion_executes_again() {
    let mut fixture = Fixture::new(4, 1);
    let count = MAX_MOTION_COUNT as u64 + 10_000;
    let items = execute_fundings(&mut fixture, (0..count).map(|index| TEST_TIME_MS + 1 + index));
    assert!(encode(&fixture.ledger.to_snapshot()).len() < MAX_MOTION_COUNT * 48 + 10_000);
    assert_eq!(get_error_code(fixture.decide_item(items[0].clone())), ErrorCode::MotionExpired);
    assert_eq!(fixture.decide_item(items[20_000].clone()), Err(Unorderable::Duplicate { position: 20_000 }));
    fixture.apply_motion(build_funding()).unwrap();
    toggle_freeze(&mut fixture, get_bank(1)).unwrap();
}

/// Deleting one record at a time, as releases up to 0.5.0 did, took over 10^9 steps here.
#[test]
fn one_motion_deletes_many_expired_records_by_expiry_and_then_by_digest() {
    let mut fixture = Fixture::with_rules(4, 1, 4);
    let items = execute_fundings(&mut fixture, (0..60_000).map(|index| TEST_TIME_MS + index % 7));
    let get_motion = |item: &Item| match item {
        Item::Motion(signed) => signed.motion.clone(),
        other => panic!("expected a motion, found {other:?}"),
    };
    let mut motions = Vec::from_iter(items.iter().map(get_motion));
    motions.sort_by_cached_key(|motion| (motion.expires_at_ms, motion.compute_digest()));
    fixture.time_ms = AHEAD_MS;
    let start_time = std::time::Instant::now();
    fixture.apply_motion(build_funding()).unwrap();
    assert!(start_time.elapsed().as_secs() < 5, "it takes milliseconds, unless it is quadratic");
    let (deleted, kept) = motions.split_at(motions.len() - 1_024);
    assert!(deleted.iter().all(|motion| fixture.ledger.find_motion_position(motion).is_none()));
    assert!(kept.iter().all(|motion| fixture.ledger.find_motion_position(motion).is_some()));
}

#[test]
fn a_motion_hashes_no_allowance_that_it_does_not_change() {
    let count_hashed_bytes = |allowance_count| {
        let mut fixture = Fixture::new(4, 1);
        for bank in (0..allowance_count).map(get_bank) {
            fixture.apply_motion(MotionAction::ChangeAllowance { bank: Some(bank), daily_bytes: 1 }).unwrap();
        }
        let earlier_bytes = WorkUnit::HashedByte.get_count();
        execute_fundings(&mut fixture, std::iter::repeat_n(TEST_TIME_MS, 8));
        WorkUnit::HashedByte.get_count() - earlier_bytes
    };
    // Both histories complete the same number of nodes of their trees.
    assert_eq!(count_hashed_bytes(4), count_hashed_bytes(1));
}

/// Returns a ledger of rules version 4 with a freeze, its end and 1,040 motions that are valid for a week.
fn build_version_4_history() -> (Fixture, Item) {
    let mut fixture = Fixture::with_rules(4, 1, 4);
    let freeze = toggle_freeze(&mut fixture, get_bank(1)).unwrap();
    execute_fundings(&mut fixture, std::iter::repeat_n(TEST_TIME_MS + 7 * DAY_MS, 1_040));
    (fixture, freeze)
}

fn upgrade_rules(fixture: &mut Fixture) {
    for upgrade in fixture.ledger.list_due_upgrades() {
        fixture.apply_item(upgrade).unwrap();
    }
    fixture.cross_boundary();
}

#[test]
fn a_freeze_of_version_4_stays_executed_when_a_wrong_time_follows_the_upgrade() {
    let (mut fixture, freeze) = build_version_4_history();
    upgrade_rules(&mut fixture);
    fixture.time_ms = AHEAD_MS;
    reset_time(&mut fixture);
    assert_eq!(fixture.decide_item(freeze), Err(Unorderable::Duplicate { position: 0 }));
    toggle_freeze(&mut fixture, get_bank(1)).unwrap();
}

#[test]
fn a_freeze_that_version_4_has_deleted_does_not_execute_again_after_the_upgrade() {
    let (mut fixture, freeze) = build_version_4_history();
    fixture.time_ms = AHEAD_MS;
    reset_time(&mut fixture);
    upgrade_rules(&mut fixture);
    assert_eq!(get_error_code(fixture.decide_item(freeze)), ErrorCode::MotionExpired);
    fixture.time_ms = TEST_TIME_MS + 7 * DAY_MS + 1;
    toggle_freeze(&mut fixture, get_bank(1)).unwrap();
}

/// Decides a freeze of `bank` with the longest validity, which is the last attempt of `meridel freeze`.
fn decide_longest_freeze(fixture: &mut Fixture, bank_index: usize) -> Result<(), Unorderable> {
    let (bank, key) = (get_bank(bank_index), &fixture.consortium.secrets[bank_index].governance_key);
    let motion = fixture.consortium.approve_motion(MotionAction::Freeze { bank }, u128::MAX).motion;
    let motion =
        Motion { version: MOTION_VERSION, expires_at_ms: fixture.time_ms + MAX_MOTION_VALIDITY_MS, ..motion };
    let approvals = vec![Approval::new(bank, key, &motion.compute_digest())];
    fixture.decide_item(Item::Motion(Box::new(SignedMotion { motion, approvals }))).map(drop)
}

/// No record shows whether version 4 has deleted the short freeze.
#[test]
fn after_a_reset_under_version_4_only_a_later_expiry_passes() {
    let (mut fixture, _) = build_version_4_history();
    fixture.time_ms = AHEAD_MS;
    reset_time(&mut fixture);
    upgrade_rules(&mut fixture);
    assert_eq!(get_error_code(toggle_freeze(&mut fixture, get_bank(2))), ErrorCode::MotionExpired);
    decide_longest_freeze(&mut fixture, 2).unwrap();
}

#[test]
#[should_panic(expected = "the freeze is refused")]
fn known_issue_seventeen_freezes_under_a_time_over_31_days_ahead_block_the_next() {
    let mut fixture = Fixture::new(4, 1);
    fixture.time_ms += MAX_MOTION_VALIDITY_MS;
    for _ in 0..17 {
        fixture.time_ms += DAY_MS;
        toggle_freeze(&mut fixture, get_bank(1)).unwrap();
    }
    reset_time(&mut fixture);
    assert!(decide_longest_freeze(&mut fixture, 1).is_ok(), "the freeze is refused");
}
