//! What rules version 3 changes. Version 2 keeps its results, because old entries replay under it.

mod support;

use meridel_ledger::{Ledger, Unorderable};
use meridel_types::{
    Outcome::*,
    testing::{TEST_BALANCE, build_test_member, derive_secrets},
    *,
};
use support::{Fixture, get_bank, get_error_code};

const APPLIED: Decision = Decision::Applied { excluded: Vec::new() };

fn build_member(index: usize, generation: u8) -> Member {
    build_test_member(&derive_secrets(index, generation.into(), SignatureScheme::Ed25519))
}

fn execute_checked_payments(fixture: &mut Fixture, payments: &[(usize, u64, u8)]) -> Vec<Outcome> {
    let batch = fixture.build_batch(0, &fixture.ledger.get_size().to_string(), payments);
    let history_check = Some(HistoryCheck { ledger_size: 0, date: batch.date });
    match fixture.submit_batch(Batch { history_check, ..batch }) {
        Ok(BatchResult::Executed(outcomes)) => outcomes,
        other => panic!("expected outcomes, found {other:?}"),
    }
}

fn pass_motion(fixture: &mut Fixture, action: MotionAction) -> Decision {
    let decision = fixture.apply_motion(action).unwrap();
    if fixture.ledger.is_closing() {
        fixture.cross_boundary();
    }
    decision
}

fn build_replacement(index: usize) -> MotionAction {
    MotionAction::ReplaceVotingKey { bank: get_bank(index), voting_key: build_member(index, 1).voting_key }
}

fn limit_to_epoch(item: &Item, epoch: u64) -> Item {
    let Item::Motion(signed) = item.clone() else { panic!("expected a motion") };
    Item::Motion(Box::new(signed.limit_to_epoch(epoch)))
}

fn register_observer(rules_version: u8) -> Fixture {
    let mut fixture = Fixture::with_rules(4, 1, rules_version);
    assert_eq!(
        pass_motion(&mut fixture, MotionAction::Register { member: build_member(4, 0).into() }),
        APPLIED
    );
    fixture
}

#[test]
fn a_checked_batch_that_repeats_a_settled_uetr_pays_nothing() {
    for (rules_version, other, debit) in [(2, Settled, 111), (3, AtomicBatchRejected, 1)] {
        let mut fixture = Fixture::with_rules(4, 1, rules_version);
        execute_checked_payments(&mut fixture, &[(1, 1, 1)]);
        let outcomes = execute_checked_payments(&mut fixture, &[(1, 10, 0), (1, 1, 1), (1, 100, 2)]);
        assert_eq!(outcomes, [other, DuplicateUetr, other]);
        assert_eq!(fixture.get_balances()[0], TEST_BALANCE - debit);
        let is_uetr_free = execute_checked_payments(&mut fixture, &[(1, 100, 2)]) == [Settled];
        assert_eq!(is_uetr_free, other != Settled);
    }
}

#[test]
fn any_other_rejection_in_a_checked_batch_affects_one_transfer() {
    let outcomes =
        execute_checked_payments(&mut Fixture::new(4, 1), &[(1, 1, 1), (9, 1, 2), (1, 1, 1), (1, 1, 0)]);
    assert_eq!(outcomes, [Settled, UnknownCreditor, DuplicateUetr, Settled]);
}

#[test]
fn transaction_ids_need_the_upgrade_and_are_not_content() {
    let mut fixture = Fixture::with_rules(4, 1, 2);
    let plain = fixture.build_batch(0, "a", &[(1, 1, 0)]);
    let add_digests = |count| {
        let digests = vec![Some(TransactionDigest([1; 16])); count];
        Batch {
            transaction_ids: Some(TransactionIds { value_date: plain.date, digests, stated_times: None }),
            ..plain.clone()
        }
    };
    assert_eq!(get_error_code(fixture.submit_batch(add_digests(1))), ErrorCode::UnsupportedVersion);
    fixture.apply_item(fixture.ledger.list_due_upgrades().next().unwrap()).unwrap();
    for count in [0, 2] {
        assert_eq!(get_error_code(fixture.submit_batch(add_digests(count))), ErrorCode::Malformed);
    }
    assert_eq!(fixture.submit_batch(add_digests(1)), Ok(BatchResult::Executed(vec![Settled])));
    assert_eq!(fixture.submit_batch(plain), Err(Unorderable::Duplicate { position: 1 }));
}

#[test]
fn the_largest_batch_with_transaction_ids_fits_into_a_lane() {
    let (fixture, bank) = (Fixture::new(4, 1), BankId::normalize("AAAADEFF123").unwrap());
    let mut batch = fixture.build_batch(0, &"𝄞".repeat(MAX_BATCH_ID_CHARACTERS), &[(1, 1, 1)]);
    let reference = Some("r".repeat(MAX_REFERENCE_BYTES));
    batch.transfers = vec![Transfer { creditor: bank, reference, ..batch.transfers[0] }; MAX_TRANSFER_COUNT];
    let digests = vec![Some(TransactionDigest([1; 16])); MAX_TRANSFER_COUNT];
    batch.transaction_ids = Some(TransactionIds { value_date: batch.date, digests, stated_times: None });
    batch.validate().unwrap();
    // The margin covers the other conditions, the signature and a message's header.
    assert!(encode(&batch).len() + 4096 < 2 << 20);
}

#[test]
fn the_upgrade_keeps_retired_keys_allowances_and_resets_of_time() {
    let mut fixture = Fixture::with_rules(5, 1, 2);
    fixture.execute_payments(0, false, &[(1, 1, 1)]);
    let reset = MotionAction::ResetTime { from_ms: fixture.time_ms, to_ms: fixture.time_ms - 1 };
    for action in
        [build_replacement(4), MotionAction::ChangeAllowance { bank: None, daily_bytes: 1 << 20 }, reset]
    {
        assert_eq!(pass_motion(&mut fixture, action), APPLIED);
    }
    let old = fixture.ledger.clone();
    fixture.apply_item(old.list_due_upgrades().next().unwrap()).unwrap();
    let snapshot = decode(&encode(&fixture.ledger.to_snapshot())).unwrap();
    fixture.ledger = Ledger::from_snapshot(fixture.consortium.genesis.clone(), snapshot).unwrap();
    assert_eq!(fixture.ledger.get_rules_version(), 3);
    assert_ne!(fixture.ledger.build_summary().rules_hash, old.build_summary().rules_hash);
    assert_eq!(fixture.ledger.list_allowances(fixture.time_ms), old.list_allowances(fixture.time_ms));
    assert!(fixture.ledger.has_time_reset());
    assert_eq!(fixture.apply_proof(4), Ok(Decision::Applied { excluded: vec![get_bank(4)] }));
}

#[test]
fn only_one_replacement_that_is_limited_to_an_epoch_executes_in_it() {
    let mut fixture = Fixture::new(4, 1);
    let [first, second] = [1, 2].map(|index| fixture.build_motion(build_replacement(index)));
    assert_eq!(get_error_code(fixture.decide_item(limit_to_epoch(&first, 1))), ErrorCode::InvalidMotion);
    assert_eq!(fixture.decide_item(limit_to_epoch(&first, 0)), Ok(APPLIED));
    assert_eq!(get_error_code(fixture.decide_item(limit_to_epoch(&second, 0))), ErrorCode::InvalidMotion);
    fixture.cross_boundary();
    assert_eq!(get_error_code(fixture.decide_item(limit_to_epoch(&second, 0))), ErrorCode::InvalidMotion);
    for retry in [limit_to_epoch(&first, 0), limit_to_epoch(&first, 1), first] {
        assert_eq!(fixture.decide_item(retry), Err(Unorderable::Duplicate { position: 0 }));
    }
    assert_eq!(fixture.decide_item(limit_to_epoch(&second, 1)), Ok(APPLIED), "the approvals stay valid");
}

#[test]
fn an_observer_is_admitted_with_its_first_member_file_after_a_change() {
    for (rules_version, expected) in [(2, Decision::Rejected(MotionRejection::AlreadyAMember)), (3, APPLIED)]
    {
        let (mut fixture, bank, key) =
            (register_observer(rules_version), get_bank(4), build_member(4, 1).payment_key);
        pass_motion(
            &mut fixture,
            MotionAction::ReplaceKey { bank, role: KeyRole::Payment, key: key.clone() },
        );
        let with_unregistered_key =
            Member { access_key: build_member(4, 2).access_key, ..build_member(4, 0) };
        for member in [with_unregistered_key, Member { aliases: vec!["OTHER".into()], ..build_member(4, 0) }]
        {
            let decision = pass_motion(&mut fixture, MotionAction::Admit { member: member.into() });
            assert_eq!(decision, Decision::Rejected(MotionRejection::AlreadyAMember));
        }
        assert_eq!(
            pass_motion(&mut fixture, MotionAction::Admit { member: build_member(4, 0).into() }),
            expected
        );
        assert_eq!(fixture.ledger.get_membership().find_index(bank).is_some(), expected == APPLIED);
        assert_eq!(fixture.ledger.find_member(bank).unwrap().member.payment_key, key);
    }
}

#[test]
fn an_observer_replaces_its_voting_key_and_gets_no_vote_by_it() {
    let (bank, new_key) = (get_bank(4), build_member(4, 1).voting_key);
    let key = build_member(4, 0).voting_key.key;
    for action in [
        build_replacement(4),
        MotionAction::DeclareKeyStolen { bank, key, replacement: Some(new_key.clone().into()) },
    ] {
        let old_decision = pass_motion(&mut register_observer(2), action.clone());
        assert_eq!(old_decision, Decision::Rejected(MotionRejection::NotAVoter));
        let mut fixture = register_observer(3);
        assert_eq!(pass_motion(&mut fixture, action), APPLIED);
        assert_eq!(fixture.ledger.get_membership().find_index(bank), None);
        assert_eq!(
            pass_motion(&mut fixture, MotionAction::Admit { member: build_member(4, 0).into() }),
            APPLIED
        );
        assert_eq!(
            fixture.ledger.get_membership().get_voters().last(),
            Some(&Voter { bank, key: new_key.key })
        );
        fixture.consortium.secrets.push(derive_secrets(4, 0, SignatureScheme::Ed25519));
        assert_eq!(get_error_code(fixture.apply_proof(4)), ErrorCode::InvalidEvidence);
    }
}

fn build_withdrawal(fixture: &Fixture, min_ledger_size: u64, byte_count: usize) -> Batch {
    let withdrawal = Some(Withdrawal { min_ledger_size, message: vec![1; byte_count], delegation: None });
    Batch { withdrawal, ..fixture.build_batch(0, &fixture.ledger.get_size().to_string(), &[]) }
}

#[test]
fn a_withdrawal_needs_the_upgrade_and_moves_no_money() {
    let mut fixture = Fixture::with_rules(4, 1, 2);
    let (largest, balances) = (build_withdrawal(&fixture, 0, MAX_WITHDRAWAL_BYTES), fixture.get_balances());
    assert_eq!(get_error_code(fixture.submit_batch(largest.clone())), ErrorCode::UnsupportedVersion);
    fixture.apply_item(fixture.ledger.list_due_upgrades().next().unwrap()).unwrap();
    let transfers = fixture.build_batch(0, "a", &[(1, 1, 0)]).transfers;
    for batch in
        [Batch { transfers, ..largest.clone() }, build_withdrawal(&fixture, 0, MAX_WITHDRAWAL_BYTES + 1)]
    {
        assert_eq!(get_error_code(fixture.submit_batch(batch)), ErrorCode::Malformed);
    }
    assert_eq!(fixture.submit_batch(largest), Ok(BatchResult::Executed(Vec::new())));
    assert_eq!(fixture.get_balances(), balances);
}

#[test]
fn a_withdrawal_makes_only_earlier_history_checks_of_its_bank_stale() {
    let mut fixture = Fixture::new(4, 1);
    let is_ordered = |fixture: &mut Fixture, debtor, ledger_size: Option<u64>| {
        let batch = fixture.build_batch(debtor, &fixture.ledger.get_size().to_string(), &[(2, 1, 0)]);
        let history_check = ledger_size.map(|ledger_size| HistoryCheck { ledger_size, date: batch.date });
        let result = fixture.submit_batch(Batch { history_check, ..batch });
        assert!(result.is_ok() || get_error_code(result.clone()) == ErrorCode::StaleHistoryCheck);
        result.is_ok()
    };
    // The minimum never decreases, and never exceeds the size that a new read returns.
    for (min_ledger_size, expected) in [(1, 1), (0, 1), (3, 3), (u64::MAX, 13)] {
        fixture.submit_batch(build_withdrawal(&fixture, min_ledger_size, 1)).unwrap();
        let checks = [(0, Some(expected - 1)), (0, Some(expected)), (0, None), (1, Some(0))];
        assert_eq!(
            checks.map(|(debtor, size)| is_ordered(&mut fixture, debtor, size)),
            [false, true, true, true]
        );
    }
}

#[test]
fn a_withdrawal_stops_only_unchecked_copies_of_its_batch() {
    type Edit = fn(&mut Batch);
    let cases: [(Edit, bool); 9] = [
        (|_| (), false),
        (|batch| batch.expires_at_ms -= 1, false),
        (|batch| batch.transfers[0].uetr = "00000000-0000-8000-8000-000000000001".parse().ok(), false),
        (|batch| batch.transfers[0].uetr = "00000000-0000-4000-8000-000000000001".parse().ok(), true),
        (|batch| batch.transfers[0].amount += 1, true),
        (|batch| batch.batch_id = "other".into(), true),
        (|batch| batch.date.0 += 1, true),
        (|batch| batch.not_before_ms = Some(1), false),
        (|batch| batch.history_check = Some(HistoryCheck { ledger_size: 1, date: batch.date }), true),
    ];
    for (index, (edit, is_ordered)) in cases.into_iter().enumerate() {
        let mut fixture = Fixture::new(4, 1);
        let withdrawn = fixture.build_batch(0, "rent", &[(1, 1, 0)]);
        let batch_id = SignedBatch::new(withdrawn.clone(), Signature([0; 64])).compute_withdrawal_id();
        fixture.submit_batch(Batch { batch_id, ..build_withdrawal(&fixture, 1, 1) }).unwrap();
        let mut batch = withdrawn.clone();
        edit(&mut batch);
        let result = fixture.submit_batch(batch);
        if is_ordered {
            assert_eq!(result, Ok(BatchResult::Executed(vec![Settled])), "case {index}");
            assert_ne!(fixture.submit_batch(withdrawn), result, "case {index}");
        } else {
            assert_eq!(get_error_code(result), ErrorCode::OutsideDateWindow, "case {index}");
        }
    }
}

#[test]
fn a_chain_link_must_follow_the_last_link_of_its_own_chain() {
    let mut fixture = Fixture::new(4, 1);
    for (debtor, is_urgent, min_previous, number, expected) in [
        (0, false, Some(0), 10, false),
        (0, false, None, 10, true),
        (0, true, Some(10), 11, false),
        (1, false, Some(10), 11, false),
        (0, true, None, 50, true),
        (0, false, Some(11), 12, false),
        (0, false, Some(10), 11, true),
        (0, false, Some(10), 12, true),
        (0, false, Some(5), 6, false),
        (0, false, None, 5, true),
        (0, false, Some(5), 6, true),
    ] {
        let batch = fixture.build_batch(debtor, &fixture.ledger.get_size().to_string(), &[(2, 1, 0)]);
        let chain_link = Some(ChainLink { is_urgent, number, min_previous });
        let result = fixture.submit_batch(Batch { chain_link, ..batch });
        assert_eq!(result.is_ok(), expected, "{chain_link:?}");
        assert!(expected || get_error_code(result) == ErrorCode::StaleHistoryCheck);
    }
}
