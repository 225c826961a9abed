mod support;

use meridel_ledger::{Ledger, Unorderable};
use meridel_types::{
    BatchResult, DAY_MS, Date, ErrorCode, Hash, MAX_AMOUNT, MotionAction,
    Outcome::{self, *},
    decode, encode,
    testing::{TEST_BALANCE, TEST_TIME_MS, get_euro},
};
use proptest::prelude::*;
use support::{Fixture, get_bank, get_error_code};

const BALANCE: u64 = TEST_BALANCE as u64;

fn execute_payments(
    fixture: &mut Fixture,
    debtor: usize,
    atomic: bool,
    payments: &[(usize, u64)],
) -> Vec<Outcome> {
    let mut batch = fixture.consortium.build_batch(debtor, &fixture.ledger.get_size().to_string(), payments);
    batch.atomic = atomic;
    match fixture.apply_batch(batch.sign(&fixture.consortium.secrets[debtor].payment_key)) {
        Ok(BatchResult::Executed(outcomes)) => outcomes,
        other => panic!("expected outcomes, found {other:?}"),
    }
}

#[test]
fn a_failed_transfer_is_rejected_alone() {
    let mut fixture = Fixture::new(4, 1);
    let outcomes =
        execute_payments(&mut fixture, 0, false, &[(1, BALANCE - 1), (2, 2), (9, 1), (2, 1), (0, 1)]);
    assert_eq!(outcomes, [Settled, InsufficientFunds, UnknownCreditor, Settled, InsufficientFunds]);
    assert_eq!(fixture.get_balances(), [0, 2 * TEST_BALANCE - 1, TEST_BALANCE + 1, TEST_BALANCE]);
}

#[test]
fn an_unknown_currency_rejects_only_its_transfer() {
    let mut fixture = Fixture::new(4, 1);
    let mut batch = fixture.consortium.build_batch(0, "a", &[(1, 5), (1, 7)]);
    batch.transfers[0].currency = "CHF".parse().unwrap();
    let result = fixture.apply_batch(batch.sign(&fixture.consortium.secrets[0].payment_key));
    assert_eq!(result, Ok(BatchResult::Executed(vec![UnknownCurrency, Settled])));
}

#[test]
fn an_atomic_batch_settles_wholly_or_not_at_all() {
    let mut fixture = Fixture::new(4, 1);
    let outcomes = execute_payments(&mut fixture, 0, true, &[(1, 5), (2, BALANCE), (3, 5)]);
    assert_eq!(outcomes, [AtomicBatchRejected, InsufficientFunds, AtomicBatchRejected]);
    assert_eq!(fixture.get_balances(), [TEST_BALANCE; 4]);
    assert_eq!(execute_payments(&mut fixture, 0, true, &[(1, 5), (2, 5)]), [Settled, Settled]);
}

#[test]
fn the_credit_limit_bounds_the_overdraft() {
    let mut fixture = Fixture::new(4, 1);
    fixture
        .apply_motion(MotionAction::ChangeLimit { bank: get_bank(0), currency: get_euro(), credit_limit: 10 })
        .unwrap();
    assert_eq!(
        execute_payments(&mut fixture, 0, false, &[(1, BALANCE + 10), (1, 1)]),
        [Settled, InsufficientFunds]
    );
    assert_eq!(fixture.get_balances()[0], -10);
}

#[test]
fn a_credit_that_would_overflow_is_rejected() {
    let mut fixture = Fixture::new(4, 1);
    for index in [0; 9].into_iter().chain([1]) {
        let fund =
            MotionAction::Fund { bank: get_bank(index), currency: get_euro(), amount: MAX_AMOUNT as i64 };
        fixture.apply_motion(fund).unwrap();
    }
    assert_eq!(
        execute_payments(&mut fixture, 1, false, &[(0, MAX_AMOUNT), (0, 1)]),
        [BalanceOverflow, Settled]
    );
}

#[test]
fn a_retry_points_to_the_original_even_with_another_expiry() {
    let mut fixture = Fixture::new(4, 1);
    let mut batch = fixture.consortium.build_batch(0, "a", &[(1, 5)]);
    let key = fixture.consortium.secrets[0].payment_key.clone();
    fixture.apply_batch(batch.clone().sign(&key)).unwrap();
    batch.expires_at_ms += 1;
    assert_eq!(fixture.apply_batch(batch.sign(&key)), Err(Unorderable::Duplicate { position: 0 }));
    let other_debtor = fixture.consortium.sign_batch(1, "a", &[(1, 5)]);
    assert_eq!(fixture.apply_batch(other_debtor), Ok(BatchResult::Executed(vec![Settled])));
}

#[test]
fn a_conflict_cannot_settle_after_the_original_leaves_the_table() {
    let mut fixture = Fixture::new(4, 1);
    let key = fixture.consortium.secrets[0].payment_key.clone();
    let original = fixture.consortium.sign_batch(0, "a", &[(1, 5)]);
    let mut later = fixture.consortium.build_batch(0, "a", &[(1, 5)]);
    (later.date, later.expires_at_ms) = (Date::from_unix_ms(TEST_TIME_MS + 4 * DAY_MS), u64::MAX);
    fixture.apply_batch(original.clone()).unwrap();
    fixture.time_ms += 4 * DAY_MS;
    assert_eq!(fixture.apply_batch(later.clone().sign(&key)), Ok(BatchResult::Conflict));
    fixture.time_ms += 4 * DAY_MS;
    assert_eq!(fixture.apply_batch(later.clone().sign(&key)), Err(Unorderable::Duplicate { position: 1 }));
    fixture.time_ms += 2 * DAY_MS;
    assert_eq!(get_error_code(fixture.apply_batch(later.sign(&key))), ErrorCode::OutsideDateWindow);
    assert_eq!(get_error_code(fixture.apply_batch(original)), ErrorCode::OutsideDateWindow);
    assert_eq!(fixture.get_balances()[0], TEST_BALANCE - 5);
}

#[test]
fn a_late_batch_is_recorded_as_expired() {
    let mut fixture = Fixture::new(4, 1);
    let batch = fixture.consortium.sign_batch(0, "a", &[(1, 5)]);
    fixture.time_ms = batch.expires_at_ms + 1;
    assert_eq!(fixture.apply_batch(batch), Ok(BatchResult::Expired));
    assert_eq!(fixture.get_balances(), [TEST_BALANCE; 4]);
}

#[test]
fn an_invalid_batch_takes_no_position() {
    type Change = fn(&mut meridel_types::Batch);
    let cases: [(Change, ErrorCode); 6] = [
        (|batch| batch.chain_id = Hash::ZERO, ErrorCode::WrongChain),
        (|batch| batch.debtor = get_bank(9), ErrorCode::UnknownDebtor),
        (|batch| batch.transfers[0].amount = 0, ErrorCode::InvalidAmount),
        (|batch| batch.transfers[0].amount = u64::MAX, ErrorCode::InvalidAmount),
        (|batch| batch.transfers = vec![batch.transfers[0].clone(); 10_001], ErrorCode::TooManyTransfers),
        (|batch| batch.date.0 += 2, ErrorCode::OutsideDateWindow),
    ];
    let mut fixture = Fixture::new(4, 1);
    for (change, expected) in cases {
        let mut batch = fixture.consortium.build_batch(0, "a", &[(1, 5)]);
        change(&mut batch);
        let signed = batch.sign(&fixture.consortium.secrets[0].payment_key);
        assert_eq!(get_error_code(fixture.apply_batch(signed)), expected);
    }
    assert_eq!(fixture.ledger.get_size(), 0);
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 32, rng_seed: proptest::test_runner::RngSeed::Fixed(1), ..ProptestConfig::default() })]

    #[test]
    fn money_is_conserved_and_a_snapshot_restores_the_state(
        batches in prop::collection::vec((0..4usize, any::<bool>(), prop::collection::vec((0..5usize, 1..BALANCE), 1..6)), 1..20)
    ) {
        let mut fixture = Fixture::new(4, 1);
        for (debtor, atomic, payments) in batches {
            execute_payments(&mut fixture, debtor, atomic, &payments);
            prop_assert_eq!(fixture.get_balances().iter().sum::<i64>(), 4 * TEST_BALANCE);
            prop_assert!(fixture.get_balances().iter().all(|balance| *balance >= 0));
        }
        let snapshot = decode(&encode(&fixture.ledger.to_snapshot())).unwrap();
        let restored = Ledger::from_snapshot(fixture.consortium.genesis.clone(), snapshot).unwrap();
        prop_assert_eq!(restored.compute_commitment(), fixture.ledger.compute_commitment());
    }
}
