//! Cancellations, and their bound.

mod support;

use meridel_ledger::{Execution, MAX_CANCELLATION_COUNT, Unorderable};
use meridel_types::{
    Batch, BatchResult, Cancellation, CancelledBatch, DAY_MS, Date, Decision, Delegation, ErrorCode,
    HistoryCheck, Item, KeyRole, MAX_CANCELLATION_DAYS, MAX_CANCELLED_BATCH_COUNT, MotionAction,
    Outcome::Settled,
    SecretKey, Signature, SignatureScheme, SignedBatch, Uetr, Withdrawal, compute_delegation_digest, encode,
    testing::{TEST_TIME_MS, build_test_member, derive_secrets},
};
use proptest::prelude::*;
use support::{Fixture, get_bank, get_error_code};

fn build_payment(fixture: &Fixture, batch_id: &str, day_offset: i16) -> Batch {
    let date = Date(Date::from_unix_ms(TEST_TIME_MS).0.strict_add_signed(day_offset));
    Batch { date, expires_at_ms: u64::MAX, ..fixture.build_batch(0, batch_id, &[(1, 1, 0)]) }
}

fn build_cancellation(
    fixture: &Fixture,
    batches: Vec<CancelledBatch>,
    withdrawal: Option<Withdrawal>,
) -> Batch {
    let (chain_id, date) = (fixture.consortium.chain_id, Date::from_unix_ms(fixture.time_ms));
    Batch::build_cancellation(chain_id, get_bank(0), date, u64::MAX, Cancellation { batches }, withdrawal)
}

#[track_caller]
fn cancel_batches(fixture: &mut Fixture, batches: impl IntoIterator<Item = CancelledBatch>) {
    for chunk in Vec::from_iter(batches).chunks(MAX_CANCELLED_BATCH_COUNT) {
        let cancellation = build_cancellation(fixture, chunk.to_vec(), None);
        assert_eq!(fixture.submit_batch(cancellation), Ok(BatchResult::Executed(Vec::new())));
    }
}

fn replace_payment_key(fixture: &mut Fixture, is_frozen: bool) {
    let (bank, position) = (get_bank(0), fixture.ledger.get_size());
    let key = build_test_member(&derive_secrets(0, 1, SignatureScheme::Ed25519)).payment_key;
    let mut actions = vec![MotionAction::ReplaceKey { bank, role: KeyRole::Payment, key }];
    if is_frozen {
        actions.insert(0, MotionAction::Freeze { bank });
        actions.push(MotionAction::Unfreeze { bank, position });
    }
    for action in actions {
        assert_eq!(fixture.apply_motion(action), Ok(Decision::Applied { excluded: Vec::new() }));
    }
    fixture.cross_boundary();
}

#[track_caller]
fn assert_settles(fixture: &mut Fixture, batch: Batch) {
    assert_eq!(fixture.submit_batch(batch), Ok(BatchResult::Executed(vec![Settled])));
}

#[track_caller]
fn assert_cancelled(fixture: &mut Fixture, batch: Batch) {
    assert_eq!(get_error_code(fixture.submit_batch(batch)), ErrorCode::Cancelled);
}

fn add_history_check(fixture: &Fixture, batch: Batch) -> Batch {
    let check =
        HistoryCheck { ledger_size: fixture.ledger.get_size(), date: Date::from_unix_ms(fixture.time_ms) };
    Batch { history_check: Some(check), ..batch }
}

fn reset_time(fixture: &mut Fixture) {
    fixture.apply_motion(MotionAction::ResetTime { from_ms: fixture.time_ms, to_ms: TEST_TIME_MS }).unwrap();
    fixture.cross_boundary();
    fixture.time_ms = TEST_TIME_MS;
}

#[test]
fn every_copy_of_a_distant_batch_is_cancelled_and_next_months_is_not() {
    let mut fixture = Fixture::new(4, 1);
    let mut original = build_payment(&fixture, "042", 300);
    original.transfers[0].uetr = Some(Uetr::from_digest([1; 16]));
    cancel_batches(&mut fixture, [CancelledBatch::from_withdrawal(&original)]);
    let this_month = build_payment(&fixture, "042", 0);
    assert_settles(&mut fixture, this_month);
    fixture.restore_from_snapshot();
    fixture.time_ms += 300 * DAY_MS;
    assert_cancelled(&mut fixture, original);
    for (batch_id, day_offset) in [("042", 300), ("42", 300), ("42.0", 295), ("042", 301)] {
        let copy = build_payment(&fixture, batch_id, day_offset);
        assert_cancelled(&mut fixture, Batch { expires_at_ms: 0, ..copy.clone() });
        assert_cancelled(&mut fixture, Batch { atomic: true, ..copy.clone() });
        assert_cancelled(&mut fixture, copy);
    }
    fixture.time_ms += 7 * DAY_MS;
    let next_week = build_payment(&fixture, "042", 307);
    assert_settles(&mut fixture, next_week);
}

#[test]
fn a_correction_another_debtor_and_a_checked_copy_pass() {
    let mut fixture = Fixture::new(4, 1);
    let [corrected, resent] = ["a", "b"].map(|batch_id| build_payment(&fixture, batch_id, 0));
    cancel_batches(&mut fixture, [&corrected, &resent].map(CancelledBatch::from_withdrawal));
    assert_settles(&mut fixture, Batch { debtor: get_bank(2), ..corrected.clone() });
    let correction = fixture.build_batch(0, "a", &[(1, 2, 0)]);
    assert_settles(&mut fixture, correction);
    assert_eq!(fixture.submit_batch(corrected), Ok(BatchResult::Conflict));
    let (checked, position) = (add_history_check(&fixture, resent.clone()), fixture.ledger.get_size());
    assert_settles(&mut fixture, checked);
    assert_eq!(fixture.submit_batch(resent), Err(Unorderable::Duplicate { position }));
}

#[test]
fn a_batch_that_has_settled_is_never_reported_as_cancelled() {
    let mut fixture = Fixture::new(4, 1);
    let batch = build_payment(&fixture, "a", 0);
    assert_settles(&mut fixture, batch.clone());
    cancel_batches(&mut fixture, [CancelledBatch::from_withdrawal(&batch)]);
    assert_eq!(fixture.submit_batch(batch.clone()), Err(Unorderable::Duplicate { position: 0 }));
    fixture.time_ms += 6 * DAY_MS;
    assert_eq!(get_error_code(fixture.submit_batch(batch)), ErrorCode::OutsideDateWindow);
}

#[test]
fn a_late_refusal_and_an_earlier_withdrawal_outlast_a_reset_of_time() {
    let mut fixture = Fixture::new(4, 1);
    let [withdrawn, late] = ["a", "b"].map(|batch_id| build_payment(&fixture, batch_id, 0));
    cancel_batches(&mut fixture, [CancelledBatch::from_withdrawal(&withdrawn)]);
    fixture.time_ms += 1000 * DAY_MS;
    cancel_batches(&mut fixture, [CancelledBatch::from_late_refusal(&late)]);
    reset_time(&mut fixture);
    assert_cancelled(&mut fixture, withdrawn);
    assert_cancelled(&mut fixture, late);
    let with_corrected_date = build_payment(&fixture, "b", 1);
    assert_settles(&mut fixture, with_corrected_date);
}

#[test]
fn a_cancellation_needs_rules_version_4_valid_dates_and_no_expiry() {
    let mut fixture = Fixture::new(4, 1);
    let batch = build_payment(&fixture, "a", 0);
    let record = CancelledBatch::from_withdrawal(&batch);
    let valid = build_cancellation(&fixture, vec![record], None);
    let last_dates = [record.first_date.0 - 1, batch.date.0 + MAX_CANCELLATION_DAYS + 1];
    let [early, distant] = last_dates.map(|day| vec![CancelledBatch { last_date: Date(day), ..record }]);
    for batches in [early, distant, Vec::new(), vec![record; MAX_CANCELLED_BATCH_COUNT + 1]] {
        let invalid = build_cancellation(&fixture, batches, None);
        assert_eq!(get_error_code(fixture.submit_batch(invalid)), ErrorCode::Malformed);
    }
    let with_transfers = Batch { transfers: batch.transfers.clone(), ..valid.clone() };
    assert_eq!(get_error_code(fixture.submit_batch(with_transfers)), ErrorCode::Malformed);
    assert_eq!(fixture.submit_batch(Batch { expires_at_ms: 0, ..valid }), Ok(BatchResult::Expired));
    assert_settles(&mut fixture, batch);

    let mut old = Fixture::with_rules(4, 1, 3);
    let cancellation = build_cancellation(&old, vec![record], None);
    assert_eq!(get_error_code(old.submit_batch(cancellation)), ErrorCode::UnsupportedVersion);
}

#[test]
fn a_delegated_key_cancels_only_under_the_derived_id() {
    let (mut fixture, secret) = (Fixture::new(4, 1), SecretKey::from_seed([7; 32]));
    let batch = build_payment(&fixture, "a", 0);
    let digest = compute_delegation_digest(batch.chain_id, batch.debtor, secret.get_public_key(), batch.date);
    let signature = fixture.consortium.secrets[0].payment_key.sign(&digest);
    let delegation =
        Some(Box::new(Delegation { key: secret.get_public_key(), last_date: batch.date, signature }));
    let withdrawal = Withdrawal { min_ledger_size: 0, message: vec![1], delegation };
    let cancellation =
        build_cancellation(&fixture, vec![CancelledBatch::from_withdrawal(&batch)], Some(withdrawal));
    let with_other_id = Batch { batch_id: "C/1".into(), ..cancellation.clone() };
    assert_eq!(get_error_code(fixture.apply_batch(with_other_id.sign(&secret))), ErrorCode::Malformed);
    fixture.apply_batch(cancellation.sign(&secret)).unwrap();
    assert_cancelled(&mut fixture, batch);
}

#[test]
fn many_late_refusals_displace_no_withdrawal_and_block_no_payment() {
    let mut fixture = Fixture::new(4, 1);
    let withdrawn = build_payment(&fixture, "withdrawn", 0);
    cancel_batches(&mut fixture, [CancelledBatch::from_withdrawal(&withdrawn)]);
    let late = Vec::from_iter(
        (0..3 * MAX_CANCELLATION_COUNT).map(|index| build_payment(&fixture, &format!("late-{index}"), -6)),
    );
    cancel_batches(&mut fixture, late.iter().map(CancelledBatch::from_late_refusal));
    assert_cancelled(&mut fixture, withdrawn);
    let oldest_valid = build_payment(&fixture, "late-0", -5);
    assert_settles(&mut fixture, oldest_valid);
}

#[test]
fn past_the_bound_no_copy_settles_and_other_batches_do() {
    for jump_ms in [0, 100 * DAY_MS] {
        let mut fixture = Fixture::new(4, 1);
        let initial_length = encode(&fixture.ledger.to_snapshot()).len();
        let batches = Vec::from_iter(
            (0..5 * MAX_CANCELLATION_COUNT).map(|index| build_payment(&fixture, &format!("w-{index}"), 0)),
        );
        let (earlier, later) = batches.split_at(3 * MAX_CANCELLATION_COUNT);
        cancel_batches(&mut fixture, earlier.iter().map(CancelledBatch::from_withdrawal));
        fixture.time_ms += jump_ms;
        cancel_batches(&mut fixture, later.iter().map(CancelledBatch::from_withdrawal));
        if jump_ms > 0 {
            reset_time(&mut fixture);
        }
        fixture.restore_from_snapshot();
        assert!(encode(&fixture.ledger.to_snapshot()).len() < initial_length + (112 << 10));
        let codes =
            Vec::from_iter(batches.into_iter().map(|copy| get_error_code(fixture.submit_batch(copy))));
        let final_count = codes.iter().filter(|code| **code == ErrorCode::Cancelled).count();
        assert!((MAX_CANCELLATION_COUNT..2 * MAX_CANCELLATION_COUNT).contains(&final_count), "{final_count}");
        let checked = add_history_check(&fixture, build_payment(&fixture, "checked", 0));
        assert_settles(&mut fixture, checked);
        if jump_ms > 0 {
            // Records were dropped while time was ahead, so only their dates are known.
            let unchecked = build_payment(&fixture, "other", 0);
            assert_eq!(get_error_code(fixture.submit_batch(unchecked)), ErrorCode::OutsideDateWindow);
            replace_payment_key(&mut fixture, true);
        }
        for index in 0..100 {
            let other = build_payment(&fixture, &format!("other-{index}"), 0);
            assert_settles(&mut fixture, other);
        }
    }
}

#[test]
fn a_new_payment_key_forgets_cancellations_only_if_the_bank_is_frozen() {
    for (version, is_frozen, is_forgotten) in [(5, false, false), (5, true, true), (4, false, true)] {
        let mut fixture = Fixture::with_rules(4, 1, version);
        let withdrawn = build_payment(&fixture, "withdrawn", 0);
        cancel_batches(&mut fixture, [CancelledBatch::from_withdrawal(&withdrawn)]);
        let later = build_records(&fixture, 0..2 * MAX_CANCELLATION_COUNT, 20);
        cancel_batches(&mut fixture, later);
        assert_eq!(get_error_code(fixture.submit_batch(withdrawn.clone())), ErrorCode::OutsideDateWindow);
        replace_payment_key(&mut fixture, is_frozen);
        assert_eq!(fixture.submit_batch(withdrawn).is_ok(), is_forgotten, "{version} {is_frozen}");
    }
}

#[test]
#[should_panic(expected = "the withdrawn payment is ordered")]
fn known_issue_a_frozen_banks_new_key_forgets_an_unlisted_withdrawal() {
    let mut fixture = Fixture::new(4, 1);
    let withdrawn = build_payment(&fixture, "withdrawn", 0);
    cancel_batches(&mut fixture, [CancelledBatch::from_withdrawal(&withdrawn)]);
    let later = build_records(&fixture, 0..2 * MAX_CANCELLATION_COUNT, 20);
    cancel_batches(&mut fixture, later);
    replace_payment_key(&mut fixture, true);
    assert!(fixture.submit_batch(withdrawn).is_err(), "the withdrawn payment is ordered");
}

fn build_records(fixture: &Fixture, numbers: std::ops::Range<usize>, day_offset: i16) -> Vec<CancelledBatch> {
    let build_record =
        |number| CancelledBatch::from_withdrawal(&build_payment(fixture, &format!("w-{number}"), day_offset));
    numbers.map(build_record).collect()
}

/// Returns a ledger of 256 members, of which each has a share of 256 records.
fn create_large_ledger() -> Fixture {
    Fixture::new(256, 1)
}

/// Makes each of `debtors` cancel the most batches that one bank can list.
fn fill_lists(fixture: &mut Fixture, debtors: std::ops::Range<usize>, day_offset: i16) {
    let records = build_records(fixture, 0..MAX_CANCELLATION_COUNT, day_offset);
    let mut execution = Execution::new(&fixture.ledger);
    execution.advance_time(fixture.time_ms);
    for debtor in debtors {
        for chunk in records.chunks(MAX_CANCELLED_BATCH_COUNT) {
            let batch =
                Batch { debtor: get_bank(debtor), ..build_cancellation(fixture, chunk.to_vec(), None) };
            let item = Item::Batch(SignedBatch::new(batch, Signature([0; 64])));
            assert_eq!(execution.apply_item(&item, &fixture.records), Ok(Ok(())));
        }
    }
    fixture.ledger = execution.finish().ledger;
}

/// Returns how many of the batches of [`fill_lists`] the ledger lists for bank 0. It must refuse all.
fn count_listed(fixture: &Fixture, day_offset: i16) -> usize {
    let is_listed = |number: &usize| {
        let batch = build_payment(fixture, &format!("w-{number}"), day_offset);
        let item = Item::Batch(SignedBatch::new(batch, Signature([0; 64])));
        let Ok(verdict) = fixture.ledger.check_item(&item, fixture.time_ms, &fixture.records);
        get_error_code(verdict) == ErrorCode::Cancelled
    };
    (0..MAX_CANCELLATION_COUNT).filter(is_listed).count()
}

#[test]
fn a_bank_uses_free_capacity_and_keeps_its_share_when_there_is_none() {
    let mut fixture = create_large_ledger();
    fill_lists(&mut fixture, 0..1, 0);
    assert_eq!(count_listed(&fixture, 0), MAX_CANCELLATION_COUNT);

    let mut fixture = create_large_ledger();
    let initial_length = encode(&fixture.ledger.to_snapshot()).len();
    fill_lists(&mut fixture, 1..256, 0);
    fixture.restore_from_snapshot();
    fill_lists(&mut fixture, 0..1, 0);
    assert!((256..=288).contains(&count_listed(&fixture, 0)));
    assert!(encode(&fixture.ledger.to_snapshot()).len() < initial_length + (7 << 20));
}

#[test]
fn the_capacity_of_ended_date_windows_becomes_free() {
    for (elapsed_days, is_free) in [(11, false), (12, true)] {
        let mut fixture = create_large_ledger();
        fill_lists(&mut fixture, 1..33, 0);
        fixture.time_ms += elapsed_days as u64 * DAY_MS;
        fill_lists(&mut fixture, 0..1, elapsed_days);
        assert_eq!(count_listed(&fixture, elapsed_days) == MAX_CANCELLATION_COUNT, is_free);
        fixture.restore_from_snapshot();
    }
}

proptest! {
    /// A step is a cancellation or a submission of one of a few ids, with a date near a time that advances.
    #[test]
    fn cancelled_is_final_and_has_a_cause(steps in prop::collection::vec((any::<bool>(), 0..3u8, -6..8i16, 0..3i16), 1..60)) {
        let mut fixture = Fixture::new(4, 1);
        let (mut day, mut records, mut refused, mut settled) = (0, Vec::new(), Vec::new(), Vec::new());
        for (is_cancellation, number, day_offset, elapsed_days) in steps {
            day += elapsed_days;
            fixture.time_ms = TEST_TIME_MS + day as u64 * DAY_MS;
            let batch = build_payment(&fixture, &number.to_string(), day + day_offset);
            if is_cancellation {
                records.push(CancelledBatch::from_withdrawal(&batch));
                let cancellation = build_cancellation(&fixture, vec![records[records.len() - 1]], None);
                let result = fixture.submit_batch(cancellation);
                assert!(matches!(result, Ok(BatchResult::Executed(_)) | Err(Unorderable::Duplicate { .. })));
                continue;
            }
            let is_covered = records.iter().any(|record| record.matches(&batch));
            match fixture.submit_batch(batch.clone()) {
                Ok(BatchResult::Executed(_)) => {
                    prop_assert!(!is_covered && !refused.contains(&batch));
                    settled.push(batch);
                }
                Err(Unorderable::Invalid(error)) if error.code == ErrorCode::Cancelled => {
                    prop_assert!(is_covered && !settled.contains(&batch));
                    refused.push(batch);
                }
                _ => {}
            }
        }
    }
}
