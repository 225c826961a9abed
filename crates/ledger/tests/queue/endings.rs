//! Marks and expiry, across halts, epochs and resets of time.

use meridel_types::{
    Batch, DAY_MS, Delegation, ErrorCode, KeyRole, MotionAction,
    Outcome::*,
    ProvenKey, Signature, SignatureScheme, Withdrawal, decode, encode,
    testing::{derive_secrets, get_euro},
};

use crate::{
    support::get_bank,
    world::{World, build_endings},
};

/// Bank 0 owes "a" to bank 1, bank 1 owes "b" to bank 2, and bank 2 owes "c" to bank 3, at positions 0 to 2.
fn build_world() -> World {
    let mut world = World::new(&[0; 4]);
    for (debtor, batch_id) in ["a", "b", "c"].into_iter().enumerate() {
        world.queue_payments(debtor, batch_id, &[(debtor + 1, 10, 1)]);
    }
    world
}

pub fn build_key_replacement(index: usize, generation: u64, role: KeyRole) -> MotionAction {
    let (bank, secrets) = (get_bank(index), derive_secrets(index, generation, SignatureScheme::Ed25519));
    MotionAction::ReplaceKey { bank, role, key: ProvenKey::new(bank, role, &secrets.payment_key) }
}

#[test]
fn a_cancellation_ends_only_its_own_debtors_transfers_even_if_its_block_funds_them() {
    let mut world = build_world();
    assert_eq!(world.commit_batches([world.build_cancellation(1, 0), world.build_cancellation(0, 99)]), []);
    let expired = Batch { expires_at_ms: 1, batch_id: "late".into(), ..world.build_cancellation(0, 0) };
    assert_eq!(world.commit_batches([expired]), []);
    let funding =
        world.build_motion(MotionAction::Fund { bank: get_bank(0), currency: get_euro(), amount: 10 });
    let ended = world.commit_block(&[funding, World::build_item(world.build_cancellation(1, 1))]);
    assert_eq!(ended, build_endings([("a", Settled), ("b", Cancelled)]));
}

#[test]
fn a_delegated_key_cannot_cancel_a_waiting_transfer() {
    let batch = build_world().build_cancellation(0, 0);
    let key = derive_secrets(0, 1, SignatureScheme::Ed25519).payment_key.get_public_key();
    let delegation = Some(Box::new(Delegation { key, last_date: batch.date, signature: Signature([0; 64]) }));
    let withdrawal = Some(Withdrawal { min_ledger_size: 0, message: Vec::new(), delegation });
    let mut batch = Batch { batch_id: "W/1".into(), withdrawal, ..batch };
    assert_eq!(batch.validate().unwrap_err().code, ErrorCode::Malformed);
    batch.cancelled_position = None;
    batch.validate().unwrap();
}

#[test]
fn a_freeze_ends_the_debits_and_a_suspension_also_the_credits() {
    assert_eq!(
        build_world().commit_motion(MotionAction::Freeze { bank: get_bank(1) }),
        build_endings([("b", DebtorFrozen)])
    );
    let ended = build_world().commit_motion(MotionAction::Suspend { bank: get_bank(1) });
    assert_eq!(ended, build_endings([("a", MemberSuspended), ("b", MemberSuspended)]));
}

#[test]
fn a_new_payment_key_ends_the_transfers_in_the_next_epoch_and_another_key_ends_none() {
    let mut world = build_world();
    world.commit_motion(build_key_replacement(0, 1, KeyRole::Access));
    assert_eq!(world.commit_block(&[]), []);
    assert_eq!(world.commit_motion(build_key_replacement(0, 2, KeyRole::Payment)), []);
    assert!(world.fixture.ledger.is_resolution_due());
    assert_eq!(world.commit_block(&[]), build_endings([("a", KeyReplaced)]));
    assert!(!world.fixture.ledger.is_resolution_due());
}

#[test]
fn a_halt_resolves_nothing_and_keeps_each_first_mark() {
    let mut world = build_world();
    world.commit_motion(MotionAction::Exclude { bank: get_bank(3) });
    let freeze_position = world.fixture.ledger.get_size();
    for action in [
        MotionAction::Freeze { bank: get_bank(1) },
        MotionAction::Unfreeze { bank: get_bank(1), position: freeze_position },
        MotionAction::Suspend { bank: get_bank(1) },
        MotionAction::Reinstate { bank: get_bank(1) },
        MotionAction::Fund { bank: get_bank(2), currency: get_euro(), amount: 10 },
        MotionAction::WithdrawExclusion { bank: get_bank(3) },
    ] {
        assert!(world.fixture.ledger.is_halted() && !world.fixture.ledger.is_resolution_due());
        assert_eq!(world.commit_motion(action), []);
    }
    assert_eq!(
        world.commit_block(&[]),
        build_endings([("a", MemberSuspended), ("b", DebtorFrozen), ("c", Settled)])
    );
}

#[test]
fn a_transfer_settles_until_its_expiry_or_the_end_of_its_date_window_and_not_after() {
    for (is_capped, delay_ms, expected) in
        [(false, 0, Settled), (false, 1, Expired), (true, 0, Settled), (true, 1, Expired)]
    {
        let mut world = World::new(&[0; 4]);
        let batch = world.build_queueing(0, "a", &[(1, 10, 0)]);
        let last_time_ms = if is_capped { batch.get_window_ms().end - 1 } else { batch.expires_at_ms };
        world
            .execute_batch(Batch { expires_at_ms: if is_capped { u64::MAX } else { last_time_ms }, ..batch });
        world.fixture.time_ms = last_time_ms + delay_ms;
        assert_eq!(world.fund_account(0, get_euro(), 10), build_endings([("a", expected)]));
    }
}

#[test]
fn a_reset_of_time_expires_all_that_was_queued_before_it() {
    let mut world = build_world();
    let from_ms = world.fixture.time_ms;
    assert_eq!(world.commit_motion(MotionAction::ResetTime { from_ms, to_ms: from_ms - 1 }), []);
    let ended = world.commit_batches([world.build_queueing(3, "after", &[(0, 1, 0)])]);
    assert_eq!(ended, build_endings([("a", Expired), ("b", Expired), ("c", Expired)]));
    assert_eq!(world.list_waiting(3), ["after"]);
}

/// State sync rebuilds the duplicate table from the window, so that must reach back to the resolution.
#[test]
fn a_uetr_that_settled_while_time_was_ahead_stays_in_the_duplicate_window() {
    let mut world = World::new(&[0; 4]);
    let start_ms = world.fixture.time_ms;
    world.execute_batch(Batch { expires_at_ms: u64::MAX, ..world.build_queueing(0, "a", &[(1, 10, 1)]) });
    world.fixture.time_ms += 5 * DAY_MS;
    assert_eq!(world.fund_account(0, get_euro(), 10), build_endings([("a", Settled)]));
    world.commit_motion(MotionAction::ResetTime { from_ms: world.fixture.time_ms, to_ms: start_ms });
    world.fixture.time_ms += 9 * DAY_MS;
    assert_eq!(world.queue_payments(0, "copy", &[(1, 10, 1)]), [DuplicateUetr]);
    assert!(world.fixture.ledger.get_duplicate_window(world.fixture.time_ms).start_range.contains(&2));
}

#[test]
fn a_snapshot_with_another_waiting_transfer_is_refused() {
    let ledger = build_world().fixture.ledger;
    let (mut bytes, queued) =
        (encode(&ledger.to_snapshot()), encode(&ledger.list_waiting_transfers(get_bank(1))[0]));
    let start = bytes.windows(queued.len()).position(|window| window == queued).unwrap();
    bytes[start + queued.len() - 1] = Cancelled as u8;
    let forged: meridel_ledger::LedgerSnapshot = decode(&bytes).unwrap();
    let error = forged.verify(ledger.get_membership(), &ledger.compute_commitment()).unwrap_err();
    assert_eq!(error.code, ErrorCode::InvalidProof);
}
