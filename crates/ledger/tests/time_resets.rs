//! The motion that turns ledger time back.

mod support;

use meridel_ledger::{Execution, Unorderable};
use meridel_types::{
    Batch, BatchResult, DAY_MS, Date, Decision, EntryBody, ErrorCode, HistoryCheck, Item, MotionAction,
    MotionRejection, Outcome,
    testing::{TEST_TIME_MS, get_euro},
};
use support::{Fixture, get_bank, get_error_code};

const AHEAD_MS: u64 = TEST_TIME_MS + 365 * DAY_MS;
const RESET: MotionAction = MotionAction::ResetTime { from_ms: AHEAD_MS, to_ms: TEST_TIME_MS };

fn reset_time(fixture: &mut Fixture) {
    assert_eq!(fixture.apply_motion(RESET), Ok(Decision::Applied { excluded: vec![] }));
    assert_eq!(fixture.ledger.get_time_ms(), AHEAD_MS);
    fixture.cross_boundary();
    fixture.time_ms = TEST_TIME_MS;
    assert_eq!(fixture.ledger.get_time_ms(), TEST_TIME_MS);
}

fn build_funding() -> MotionAction {
    MotionAction::Fund { bank: get_bank(0), currency: get_euro(), amount: 1 }
}

#[test]
fn a_reset_applies_only_at_the_time_that_it_names_and_only_once() {
    let mut fixture = Fixture::new(4, 1);
    let rejected = Ok(Decision::Rejected(MotionRejection::TimeMismatch));
    let forward = MotionAction::ResetTime { from_ms: TEST_TIME_MS, to_ms: AHEAD_MS };
    assert_eq!(get_error_code(fixture.apply_motion(forward)), ErrorCode::InvalidMotion);
    assert_eq!(fixture.apply_motion(RESET), rejected);
    fixture.time_ms = AHEAD_MS;
    reset_time(&mut fixture);
    fixture.time_ms = AHEAD_MS;
    assert_eq!(fixture.apply_motion(RESET), rejected);
    fixture
        .apply_motion(MotionAction::ChangeAddresses {
            bank: get_bank(0),
            addresses: fixture.ledger.get_members()[1].member.addresses.clone(),
        })
        .unwrap();
    fixture.cross_boundary();
    assert_eq!(fixture.ledger.get_time_ms(), AHEAD_MS);
}

#[test]
fn no_motion_executes_again_after_a_reset() {
    let mut fixture = Fixture::new(4, 1);
    let motions = Vec::from_iter((0..1030).map(|_| {
        fixture.time_ms += 1;
        let motion = fixture.build_motion(build_funding());
        fixture.decide_item(motion.clone()).unwrap();
        motion
    }));
    fixture.time_ms = AHEAD_MS;
    reset_time(&mut fixture);
    assert_eq!(
        get_error_code(fixture.decide_item(motions[5].clone())),
        ErrorCode::MotionExpired,
        "its record is deleted"
    );
    assert_eq!(fixture.decide_item(motions[6].clone()), Err(Unorderable::Duplicate { position: 6 }));
    fixture.time_ms += 2000;
    fixture.apply_motion(build_funding()).unwrap();
}

#[test]
fn no_motion_that_rules_version_1_forgot_executes_again() {
    let mut fixture = Fixture::with_rules(4, 1, 1);
    let forgotten = fixture.build_motion(build_funding());
    fixture.decide_item(forgotten.clone()).unwrap();
    fixture.time_ms = AHEAD_MS;
    fixture.apply_motion(build_funding()).unwrap();
    let pending = fixture.build_motion(build_funding());
    for upgrade in fixture.ledger.list_due_upgrades() {
        fixture.apply_item(upgrade).unwrap();
    }
    fixture.decide_item(pending).unwrap();
    reset_time(&mut fixture);
    assert_eq!(get_error_code(fixture.decide_item(forgotten)), ErrorCode::MotionExpired);
    assert_eq!(fixture.apply_motion(build_funding()), Ok(Decision::Applied { excluded: vec![] }));
}

#[test]
fn a_history_check_ends_with_its_day_and_with_a_reset() {
    let build_checked = |fixture: &Fixture, batch_id| {
        let (ledger_size, date) = (fixture.ledger.get_size(), Date::from_unix_ms(fixture.time_ms));
        let history_check = Some(HistoryCheck { ledger_size, date });
        Batch { history_check, ..fixture.build_batch(0, batch_id, &[(1, 1, 0)]) }
    };
    let mut fixture = Fixture::new(4, 1);
    let (first, second) = (build_checked(&fixture, "first"), build_checked(&fixture, "second"));
    fixture.time_ms = first.date.get_start_ms() + DAY_MS - 1;
    fixture.submit_batch(first.clone()).unwrap();
    fixture.time_ms += 1;
    assert_eq!(get_error_code(fixture.submit_batch(second.clone())), ErrorCode::StaleHistoryCheck);
    assert_eq!(fixture.submit_batch(first), Err(Unorderable::Duplicate { position: 0 }));

    fixture.time_ms = TEST_TIME_MS;
    let before_reset = build_checked(&fixture, "second");
    fixture.time_ms = AHEAD_MS;
    reset_time(&mut fixture);
    assert_eq!(get_error_code(fixture.submit_batch(before_reset)), ErrorCode::StaleHistoryCheck);
    fixture.submit_batch(build_checked(&fixture, "second")).unwrap();
}

#[test]
fn the_window_reaches_back_over_a_reset_while_a_batch_before_it_is_live() {
    for (has_batch_ahead, last_day) in [(false, 7), (true, 372)] {
        let mut fixture = Fixture::new(4, 1);
        fixture.execute_payments(0, false, &[(1, 1, 1)]);
        fixture.time_ms = AHEAD_MS;
        if has_batch_ahead {
            fixture.execute_payments(0, false, &[(1, 1, 2)]);
        }
        reset_time(&mut fixture);
        let reset_position = fixture.ledger.get_size();
        assert_eq!(fixture.ledger.get_duplicate_window(AHEAD_MS).start_range, 0..reset_position);
        for (extra_ms, expected) in
            [(0, (0..reset_position, true)), (1, (reset_position..reset_position + 2, false))]
        {
            fixture.time_ms = TEST_TIME_MS + last_day * DAY_MS + extra_ms;
            fixture.execute_payments(0, false, &[(1, 1, 0)]);
            let window = fixture.ledger.get_duplicate_window(fixture.time_ms);
            assert_eq!((window.start_range, window.has_time_reset), expected);
        }
    }
}

fn turn_time_back(fixture: &mut Fixture, to_ms: u64) {
    let decision = fixture.apply_motion(MotionAction::ResetTime { from_ms: fixture.time_ms, to_ms });
    assert_eq!(decision, Ok(Decision::Applied { excluded: vec![] }));
    fixture.cross_boundary();
    fixture.time_ms = to_ms;
}

/// Settles one id and one UETR in each of `week_count` weeks. The index of a batch is its position.
fn settle_weekly_batches(fixture: &mut Fixture, week_count: u64) -> Vec<Batch> {
    Vec::from_iter((0..week_count).map(|week| {
        fixture.time_ms = TEST_TIME_MS + week * 7 * DAY_MS;
        let batch = fixture.build_batch(0, "payroll", &[(1, week + 1, 1)]);
        assert_eq!(fixture.submit_batch(batch.clone()), Ok(BatchResult::Executed(vec![Outcome::Settled])));
        batch
    }))
}

#[test]
fn every_batch_of_a_reused_id_is_a_retry_after_resets() {
    let mut fixture = Fixture::new(4, 1);
    let batches = settle_weekly_batches(&mut fixture, 4);
    for week in [2, 1, 0] {
        turn_time_back(&mut fixture, TEST_TIME_MS + week as u64 * 7 * DAY_MS);
        for (position, batch) in std::iter::zip(0.., &batches).skip(week) {
            assert_eq!(fixture.submit_batch(batch.clone()), Err(Unorderable::Duplicate { position }));
        }
        let (other, position) = (fixture.build_batch(0, "payroll", &[(1, 9, 0)]), fixture.ledger.get_size());
        assert_eq!(fixture.submit_batch(other.clone()), Ok(BatchResult::Conflict));
        assert_eq!(fixture.submit_batch(other), Err(Unorderable::Duplicate { position }));
        let outcomes = fixture.execute_payments(0, false, &[(1, 1, 1), (1, 1, 0)]);
        assert_eq!(outcomes, [Outcome::DuplicateUetr, Outcome::Settled]);
    }
    fixture.time_ms = TEST_TIME_MS + 7 * DAY_MS;
    assert_eq!(get_error_code(fixture.submit_batch(batches[0].clone())), ErrorCode::OutsideDateWindow);
}

#[test]
fn a_retry_that_release_0_2_0_ordered_replays_as_a_conflict_and_keeps_its_first_receipt() {
    let mut fixture = Fixture::with_rules(4, 1, 2);
    let retry = settle_weekly_batches(&mut fixture, 2).remove(0);
    turn_time_back(&mut fixture, TEST_TIME_MS);
    let other = fixture.build_batch(0, "payroll", &[(1, 9, 0)]);
    for (batch, is_retry) in [(other, false), (retry.clone(), true)] {
        let item = Item::Batch(batch.sign(&fixture.consortium.secrets[0].payment_key));
        let (mut execution, position) = (Execution::new(&fixture.ledger), fixture.ledger.get_size());
        assert_eq!(execution.apply_ordered_item(&item, &fixture.records), Ok(Ok(())));
        let repetition = execution.apply_ordered_item(&item, &fixture.records);
        assert_eq!(repetition, Ok(Err(Unorderable::Duplicate { position })));
        let block = execution.finish();
        assert!(matches!(
            block.entries[0].entry.body,
            EntryBody::Batch { result: BatchResult::Conflict, .. }
        ));
        assert_eq!(block.has_displaced_retry, is_retry);
        fixture.ledger = block.ledger;
        fixture.records.extend(block.records);
    }
    assert_eq!(fixture.submit_batch(retry), Err(Unorderable::Duplicate { position: 0 }));
}

#[test]
fn rules_version_3_executes_no_retry_as_a_conflict() {
    let mut fixture = Fixture::new(4, 1);
    let retry = settle_weekly_batches(&mut fixture, 2).remove(0);
    turn_time_back(&mut fixture, TEST_TIME_MS);
    let other = fixture.build_batch(0, "payroll", &[(1, 9, 0)]);
    for (batch, expected) in [(other, Ok(())), (retry, Err(Unorderable::Duplicate { position: 0 }))] {
        let item = Item::Batch(batch.sign(&fixture.consortium.secrets[0].payment_key));
        assert_eq!(Execution::new(&fixture.ledger).apply_ordered_item(&item, &fixture.records), Ok(expected));
    }
}

/// A library's retry has the same bytes. See journal/bugs/late-batch-after-reset.md.
#[test]
fn a_batch_without_a_history_check_can_be_retried_after_a_reset() {
    let mut fixture = Fixture::new(4, 1);
    let batch = fixture.build_batch(0, "late", &[(1, 1, 0)]);
    fixture.time_ms = TEST_TIME_MS + 10 * DAY_MS;
    assert_eq!(get_error_code(fixture.submit_batch(batch.clone())), ErrorCode::OutsideDateWindow);
    turn_time_back(&mut fixture, TEST_TIME_MS);
    assert_eq!(fixture.submit_batch(batch), Ok(BatchResult::Executed(vec![Outcome::Settled])));
}

#[test]
fn a_late_refusal_blocks_only_its_id_and_date_without_a_new_history_check() {
    let mut fixture = Fixture::new(4, 1);
    let [late, redated, settled] =
        ["late", "redated", "settled"].map(|id| fixture.build_batch(0, id, &[(2, 1, 0)]));
    fixture.submit_batch(settled.clone()).unwrap();
    fixture.time_ms = AHEAD_MS;
    let check = HistoryCheck { ledger_size: 1, date: Date::from_unix_ms(AHEAD_MS) };
    for batch in [&late, &redated, &settled] {
        fixture.submit_batch(meridel_types::testing::build_legacy_late_refusal(batch, check)).unwrap();
    }
    reset_time(&mut fixture);
    assert_eq!(get_error_code(fixture.submit_batch(late.clone())), ErrorCode::OutsideDateWindow);
    assert_eq!(fixture.submit_batch(settled), Err(Unorderable::Duplicate { position: 0 }));
    let position = fixture.ledger.get_size();
    for batch in [
        Batch {
            history_check: Some(HistoryCheck { ledger_size: position, date: late.date }),
            ..late.clone()
        },
        Batch { date: Date(late.date.0 + 1), ..redated },
        fixture.build_batch(1, "late", &[(2, 1, 0)]),
        fixture.build_batch(0, "other", &[(2, 1, 0)]),
    ] {
        assert_eq!(fixture.submit_batch(batch), Ok(BatchResult::Executed(vec![Outcome::Settled])));
    }
    // The libraries recognize a copy with derived UETRs through its conflict.
    assert_eq!(fixture.submit_batch(fixture.build_batch(0, "late", &[(2, 2, 0)])), Ok(BatchResult::Conflict));
    assert_eq!(fixture.submit_batch(late), Err(Unorderable::Duplicate { position }));
}
