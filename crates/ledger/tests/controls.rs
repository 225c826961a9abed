//! Freezes and suspensions.

mod support;

use meridel_ledger::Unorderable;
use meridel_types::{
    Approval, BatchResult, Controls, DAY_MS, Decision, ErrorCode, Item, KeyRole, MAX_DAILY_UNFREEZE_COUNT,
    MotionAction, MotionRejection,
    Outcome::*,
    ProvenKey, SecretKey, SignatureScheme,
    testing::{derive_secrets, get_euro},
};
use support::{Fixture, get_bank, get_error_code};

const APPLIED: Result<Decision, Unorderable> = Ok(Decision::Applied { excluded: Vec::new() });

/// Builds a motion whose only approval is in the name of bank `index`.
fn build_own_motion(fixture: &mut Fixture, action: MotionAction, index: usize, key: &SecretKey) -> Item {
    let Item::Motion(mut signed) = fixture.build_motion(action) else { unreachable!() };
    signed.approvals = vec![Approval::new(get_bank(index), key, &signed.motion.compute_digest())];
    Item::Motion(signed)
}

fn apply_own_motion(
    fixture: &mut Fixture,
    action: MotionAction,
    index: usize,
) -> Result<Decision, Unorderable> {
    let key = fixture.consortium.secrets[index].governance_key.clone();
    let motion = build_own_motion(fixture, action, index, &key);
    fixture.decide_item(motion)
}

fn get_controls(fixture: &Fixture, index: usize) -> Controls {
    fixture.ledger.prove_accounts(get_bank(index)).unwrap().0.controls
}

fn freeze_bank(fixture: &mut Fixture, index: usize) -> Result<Decision, Unorderable> {
    apply_own_motion(fixture, MotionAction::Freeze { bank: get_bank(index) }, index)
}

fn unfreeze_bank(fixture: &mut Fixture, index: usize) -> Result<Decision, Unorderable> {
    let position = get_controls(fixture, index).freeze_position.unwrap_or(0);
    apply_own_motion(fixture, MotionAction::Unfreeze { bank: get_bank(index), position }, index)
}

#[test]
fn a_frozen_bank_receives_and_pays_nothing_and_only_uetr_outcomes_come_first() {
    let mut fixture = Fixture::new(4, 1);
    assert_eq!(fixture.execute_payments(0, false, &[(1, 1, 1)]), [Settled]);
    assert_eq!(freeze_bank(&mut fixture, 0), APPLIED);
    fixture.restore_from_snapshot();
    assert_eq!(get_controls(&fixture, 0), Controls { freeze_position: Some(1), is_suspended: false });
    let balances = fixture.get_balances();
    let batch =
        fixture.build_batch(0, "frozen", &[(1, 1, 1), (1, 1, 2), (9, 1, 0), (0, 1, 0), (1, 1 << 50, 0)]);
    let expected = vec![DuplicateUetr, DebtorFrozen, DebtorFrozen, DebtorFrozen, DebtorFrozen];
    assert_eq!(fixture.submit_batch(batch.clone()), Ok(BatchResult::Executed(expected)));
    assert_eq!(fixture.get_balances(), balances);
    assert_eq!(fixture.execute_payments(1, false, &[(0, 1, 0)]), [Settled]);
    assert_eq!(unfreeze_bank(&mut fixture, 0), APPLIED);
    assert_eq!(fixture.submit_batch(batch), Err(Unorderable::Duplicate { position: 2 }));
    assert_eq!(fixture.execute_payments(0, false, &[(1, 1, 2)]), [Settled]);
}

#[test]
fn only_the_banks_own_keys_freeze_it_and_only_its_governance_key_unfreezes_it() {
    let mut fixture = Fixture::new(5, 1);
    fixture.apply_proof(4).unwrap();
    fixture.cross_boundary();
    let (bank, position) = (get_bank(4), fixture.ledger.get_size());
    let [own, other] = [4, 0].map(|index| &fixture.consortium.secrets[index]);
    let [governance, payment, access, foreign] =
        [&own.governance_key, &own.payment_key, &own.access_key, &other.governance_key].map(SecretKey::clone);
    for (action, valid_key, invalid_keys) in [
        (MotionAction::Freeze { bank }, &payment, [&access, &foreign]),
        (MotionAction::Unfreeze { bank, position }, &governance, [&payment, &foreign]),
    ] {
        let Item::Motion(mut by_quorum) = fixture.build_motion(action.clone()) else { unreachable!() };
        by_quorum.approvals.pop();
        let by_wrong_keys = invalid_keys.map(|key| build_own_motion(&mut fixture, action.clone(), 4, key));
        for motion in by_wrong_keys.into_iter().chain([Item::Motion(by_quorum)]) {
            assert_eq!(get_error_code(fixture.apply_item(motion)), ErrorCode::InsufficientApprovals);
        }
        let motion = build_own_motion(&mut fixture, action, 4, valid_key);
        assert_eq!(fixture.decide_item(motion), APPLIED);
    }
    let result = fixture.apply_motion(MotionAction::Freeze { bank: get_bank(9) });
    assert_eq!(get_error_code(result), ErrorCode::InsufficientApprovals);
}

#[test]
fn no_old_or_repeated_motion_changes_a_freeze_and_a_day_has_eight_unfreezes() {
    let mut fixture = Fixture::new(4, 1);
    let first_freeze = fixture.build_motion(MotionAction::Freeze { bank: get_bank(0) });
    let old_unfreeze = fixture.build_motion(MotionAction::Unfreeze { bank: get_bank(0), position: 0 });
    assert_eq!(fixture.decide_item(first_freeze.clone()), APPLIED);
    for _ in 0..MAX_DAILY_UNFREEZE_COUNT {
        assert_eq!(get_error_code(freeze_bank(&mut fixture, 0)), ErrorCode::InvalidMotion);
        assert_eq!(unfreeze_bank(&mut fixture, 0), APPLIED);
        assert_eq!(get_error_code(unfreeze_bank(&mut fixture, 0)), ErrorCode::InvalidMotion);
        assert_eq!(fixture.apply_item(first_freeze.clone()), Err(Unorderable::Duplicate { position: 0 }));
        assert_eq!(freeze_bank(&mut fixture, 0), APPLIED);
        assert_eq!(get_error_code(fixture.apply_item(old_unfreeze.clone())), ErrorCode::InvalidMotion);
    }
    fixture.restore_from_snapshot();
    assert_eq!(get_error_code(unfreeze_bank(&mut fixture, 0)), ErrorCode::InvalidMotion);
    assert_eq!([freeze_bank(&mut fixture, 1), unfreeze_bank(&mut fixture, 1)], [APPLIED, APPLIED]);
    fixture.time_ms += DAY_MS;
    assert_eq!(unfreeze_bank(&mut fixture, 0), APPLIED);
}

#[test]
fn a_new_governance_key_starts_with_no_unfreezes() {
    let mut fixture = Fixture::new(4, 1);
    for index in [0, 1] {
        assert_eq!(freeze_bank(&mut fixture, index), APPLIED);
        for _ in 0..MAX_DAILY_UNFREEZE_COUNT {
            assert_eq!(
                [unfreeze_bank(&mut fixture, index), freeze_bank(&mut fixture, index)],
                [APPLIED, APPLIED]
            );
        }
    }
    let (bank, secrets) = (get_bank(0), derive_secrets(0, 1, SignatureScheme::Ed25519));
    for (role, secret_key) in
        [(KeyRole::Payment, &secrets.payment_key), (KeyRole::Governance, &secrets.governance_key)]
    {
        assert_eq!(get_error_code(unfreeze_bank(&mut fixture, 0)), ErrorCode::InvalidMotion);
        let key = ProvenKey::new(bank, role, secret_key);
        assert_eq!(fixture.apply_motion(MotionAction::ReplaceKey { bank, role, key }), APPLIED);
        fixture.cross_boundary();
    }
    fixture.consortium.secrets[0].governance_key = secrets.governance_key;
    assert_eq!(unfreeze_bank(&mut fixture, 0), APPLIED);
    assert_eq!(get_error_code(unfreeze_bank(&mut fixture, 1)), ErrorCode::InvalidMotion);
}

#[test]
fn a_suspension_needs_a_quorum_stops_both_directions_and_is_independent_of_a_freeze() {
    let (mut fixture, bank) = (Fixture::new(4, 1), get_bank(3));
    let result = apply_own_motion(&mut fixture, MotionAction::Suspend { bank }, 3);
    assert_eq!(get_error_code(result), ErrorCode::InsufficientApprovals);
    assert_eq!(fixture.apply_motion(MotionAction::Suspend { bank }), APPLIED);
    assert_eq!(fixture.execute_payments(3, false, &[(0, 1, 0), (9, 1, 0)]), [MemberSuspended; 2]);
    assert_eq!(fixture.execute_payments(0, false, &[(3, 1, 0), (2, 1, 0)]), [MemberSuspended, Settled]);
    assert_eq!(
        fixture.execute_payments(0, true, &[(2, 1, 0), (3, 1, 0)]),
        [AtomicBatchRejected, MemberSuspended]
    );
    assert_eq!(freeze_bank(&mut fixture, 3), APPLIED);
    assert_eq!(fixture.execute_payments(3, false, &[(0, 1, 0)]), [DebtorFrozen]);
    assert_eq!(unfreeze_bank(&mut fixture, 3), APPLIED);
    assert_eq!(
        fixture.ledger.list_restricted_members(),
        [(bank, Controls { freeze_position: None, is_suspended: true })].into()
    );
    let balance = fixture.get_balances()[3];
    assert_eq!(fixture.apply_motion(MotionAction::Fund { bank, currency: get_euro(), amount: 5 }), APPLIED);
    assert_eq!(fixture.get_balances()[3], balance + 5);
    let result = apply_own_motion(&mut fixture, MotionAction::Reinstate { bank }, 3);
    assert_eq!(get_error_code(result), ErrorCode::InsufficientApprovals);
    assert_eq!(fixture.apply_motion(MotionAction::Reinstate { bank }), APPLIED);
    assert_eq!(fixture.execute_payments(3, false, &[(0, 1, 0)]), [Settled]);
    let result = fixture.apply_motion(MotionAction::Suspend { bank: get_bank(9) });
    assert_eq!(result, Ok(Decision::Rejected(MotionRejection::UnknownBank)));
}

#[test]
fn the_four_motions_need_rules_version_4_work_in_a_halt_and_close_no_epoch() {
    let bank = get_bank(0);
    let actions = [
        MotionAction::Freeze { bank },
        MotionAction::Unfreeze { bank, position: 1 },
        MotionAction::Suspend { bank },
        MotionAction::Reinstate { bank },
    ];
    let (mut fixture, mut old) = (Fixture::new(4, 1), Fixture::with_rules(4, 1, 3));
    fixture.apply_proof(3).unwrap();
    for action in actions {
        assert_eq!(fixture.apply_motion(action.clone()), APPLIED);
        assert!(fixture.ledger.is_halted() && !fixture.ledger.is_closing());
        old.apply_motion(action).unwrap_err();
    }
    assert_eq!(old.ledger.get_size(), 0);
}
