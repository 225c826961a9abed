//! The bytes that each bank may add to the history.

mod support;

use meridel_ledger::{DEFAULT_DAILY_BYTES, Unorderable};
use meridel_types::{
    Batch, BatchResult, DAY_MS, Decision, Delegation, ErrorCode, MotionAction, MotionRejection, SecretKey,
    Withdrawal, compute_delegation_digest,
};
use support::{Fixture, get_bank, get_error_code};

fn set_allowance(fixture: &mut Fixture, index: Option<usize>, daily_bytes: u64) -> Decision {
    fixture.apply_motion(MotionAction::ChangeAllowance { bank: index.map(get_bank), daily_bytes }).unwrap()
}

fn submit_payment(fixture: &mut Fixture, debtor: usize, creditor: usize) -> Result<BatchResult, Unorderable> {
    let batch_id = format!("{:05}", fixture.ledger.get_size());
    fixture.submit_batch(fixture.build_batch(debtor, &batch_id, &[(creditor, 1, 0)]))
}

fn get_used_bytes(fixture: &Fixture) -> Vec<u64> {
    fixture.ledger.list_allowances(fixture.time_ms).iter().map(|allowance| allowance.used_bytes).collect()
}

#[test]
fn a_used_allowance_refuses_one_bank_until_midnight_or_a_motion() {
    let mut fixture = Fixture::new(4, 1);
    submit_payment(&mut fixture, 0, 1).unwrap();
    let length = get_used_bytes(&fixture)[0];
    set_allowance(&mut fixture, None, 2 * length);
    submit_payment(&mut fixture, 0, 1).unwrap();
    assert_eq!(get_error_code(submit_payment(&mut fixture, 0, 1)), ErrorCode::AllowanceExceeded);
    submit_payment(&mut fixture, 1, 0).unwrap();
    assert_eq!(get_used_bytes(&fixture), [2 * length, length, 0, 0]);

    set_allowance(&mut fixture, Some(0), 3 * length);
    set_allowance(&mut fixture, None, 0);
    submit_payment(&mut fixture, 0, 1).unwrap();
    fixture.time_ms = fixture.time_ms.next_multiple_of(DAY_MS) - 1;
    assert_eq!(get_error_code(submit_payment(&mut fixture, 0, 1)), ErrorCode::AllowanceExceeded);
    fixture.time_ms += 1;
    submit_payment(&mut fixture, 0, 1).unwrap();
    assert_eq!(set_allowance(&mut fixture, Some(9), 1), Decision::Rejected(MotionRejection::UnknownBank));
}

#[test]
fn a_withdrawal_key_leaves_half_of_the_allowance_from_version_5() {
    const DAILY_BYTES: u64 = 20_000;
    for (version, min_used_bytes) in [(4, DAILY_BYTES), (5, DAILY_BYTES / 2)] {
        let (mut fixture, secret) = (Fixture::with_rules(4, 1, version), SecretKey::from_seed([7; 32]));
        set_allowance(&mut fixture, Some(0), DAILY_BYTES);
        let build_withdrawal = |fixture: &Fixture, is_delegated: bool| {
            let batch = fixture.build_batch(0, &format!("W/{}", fixture.ledger.get_size()), &[]);
            let (key, payment_key) = (secret.get_public_key(), &fixture.consortium.secrets[0].payment_key);
            let signature =
                payment_key.sign(&compute_delegation_digest(batch.chain_id, batch.debtor, key, batch.date));
            let delegation =
                is_delegated.then(|| Box::new(Delegation { key, last_date: batch.date, signature }));
            let withdrawal = Some(Withdrawal { min_ledger_size: 0, message: vec![1; 100], delegation });
            Batch { withdrawal, ..batch }.sign(if is_delegated { &secret } else { payment_key })
        };
        let refusal = std::iter::repeat_with(|| fixture.apply_batch(build_withdrawal(&fixture, true)))
            .find(Result::is_err);
        assert_eq!(get_error_code(refusal.unwrap()), ErrorCode::AllowanceExceeded);
        assert!((min_used_bytes..min_used_bytes + 1000).contains(&get_used_bytes(&fixture)[0]));
        assert_eq!(submit_payment(&mut fixture, 0, 1).is_ok(), version == 5);
        assert_eq!(fixture.apply_batch(build_withdrawal(&fixture, false)).is_ok(), version == 5);
        fixture.time_ms += DAY_MS;
        fixture.apply_batch(build_withdrawal(&fixture, true)).unwrap();
    }
}

#[test]
fn a_replay_is_answered_and_charges_nothing() {
    let mut fixture = Fixture::new(4, 1);
    let original = fixture.build_batch(0, "a", &[(1, 1, 0)]);
    let conflict = fixture.build_batch(0, "a", &[(1, 2, 0)]);
    let waiting = Batch { predecessor: Some("missing".into()), ..fixture.build_batch(0, "b", &[(1, 1, 0)]) };
    fixture.submit_batch(original.clone()).unwrap();
    fixture.submit_batch(conflict.clone()).unwrap();
    let used_bytes = get_used_bytes(&fixture);
    fixture.submit_batch(waiting).unwrap_err();
    for daily_bytes in [DEFAULT_DAILY_BYTES, 0] {
        set_allowance(&mut fixture, Some(0), daily_bytes);
        assert_eq!(fixture.submit_batch(original.clone()), Err(Unorderable::Duplicate { position: 0 }));
        assert_eq!(fixture.submit_batch(conflict.clone()), Err(Unorderable::Duplicate { position: 1 }));
    }
    assert_eq!(get_used_bytes(&fixture), used_bytes);
}

#[test]
fn transfers_that_do_not_settle_get_a_64th_of_the_allowance_in_a_minute() {
    let mut fixture = Fixture::new(4, 1);
    submit_payment(&mut fixture, 0, 1).unwrap();
    let length = get_used_bytes(&fixture)[0];
    set_allowance(&mut fixture, Some(0), 64 * 2 * length);
    for creditor in [1, 1, 1, 9, 9] {
        submit_payment(&mut fixture, 0, creditor).unwrap();
    }
    fixture.time_ms += 59_999;
    assert_eq!(get_error_code(submit_payment(&mut fixture, 0, 9)), ErrorCode::AllowanceExceeded);
    fixture.time_ms += 1;
    submit_payment(&mut fixture, 0, 9).unwrap();
}

#[test]
fn a_bank_causes_at_most_two_full_batches_of_duplicate_uetrs_in_a_minute() {
    let mut fixture = Fixture::new(4, 1);
    fixture.execute_payments(0, false, &[(1, 1, 1)]);
    for _ in 0..2 {
        fixture.execute_payments(0, false, &[(1, 1, 1); meridel_types::MAX_TRANSFER_COUNT]);
    }
    assert_eq!(get_error_code(submit_payment(&mut fixture, 0, 1)), ErrorCode::AllowanceExceeded);
    fixture.time_ms += 60_000;
    submit_payment(&mut fixture, 0, 1).unwrap();
}
