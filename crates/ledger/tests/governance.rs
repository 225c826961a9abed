mod support;

use meridel_ledger::Unorderable;
use meridel_types::{
    BatchResult, Decision, ErrorCode, Item, KeyRole, MotionAction, MotionRejection, Outcome, ProvenKey,
    ProvenVotingKey, SignatureScheme,
    testing::{TEST_BALANCE, build_test_member, derive_secrets, get_euro},
};
use support::{Fixture, get_bank, get_error_code};

fn build_applied(indexes: &[usize]) -> Result<Decision, Unorderable> {
    Ok(Decision::Applied { excluded: indexes.iter().copied().map(get_bank).collect() })
}

fn build_voting_key(index: usize, generation: u64) -> ProvenVotingKey {
    ProvenVotingKey::new(
        get_bank(index),
        &derive_secrets(index, generation, SignatureScheme::Ed25519).voting_key,
    )
}

fn admit_bank(fixture: &mut Fixture, index: usize) -> Result<Decision, Unorderable> {
    let secrets = derive_secrets(index, 0, SignatureScheme::Ed25519);
    let decision =
        fixture.apply_motion(MotionAction::Admit { member: Box::new(build_test_member(&secrets)) });
    fixture.consortium.secrets.push(secrets);
    decision
}

fn submit_payment(fixture: &mut Fixture, debtor: usize) -> Result<BatchResult, Unorderable> {
    fixture.apply_batch(fixture.consortium.sign_batch(debtor, "payment", &[(1, 5)]))
}

#[test]
fn an_exclusion_takes_effect_at_the_boundary_and_leaves_the_account() {
    let mut fixture = Fixture::new(5, 1);
    assert_eq!(fixture.apply_proof(2), build_applied(&[2]));
    assert_eq!(fixture.ledger.get_membership().get_quorum(), 4);
    assert_eq!(submit_payment(&mut fixture, 2), Err(Unorderable::Deferred));
    fixture.cross_boundary();
    let membership = fixture.ledger.get_membership();
    assert_eq!((membership.get_quorum(), membership.find_index(get_bank(2))), (3, None));
    assert_eq!(submit_payment(&mut fixture, 2), Ok(BatchResult::Executed(vec![Outcome::Settled])));
    assert_eq!(fixture.apply_proof(2), Err(Unorderable::Duplicate { position: 0 }));
}

#[test]
fn the_fault_bound_never_shrinks() {
    for (fault_bound, fitting_count) in [(7, 9), (10, 0)] {
        let mut fixture = Fixture::new(31, fault_bound);
        for index in 0..fitting_count {
            assert_eq!(fixture.apply_proof(index), build_applied(&[index]));
            fixture.cross_boundary();
            assert_eq!(fixture.ledger.get_membership().get_fault_bound(), fault_bound);
        }
        let Ok(Decision::Refused(refusal)) = fixture.apply_proof(fitting_count) else {
            panic!("expected a refusal")
        };
        assert_eq!((refusal.voter_count, refusal.required_count), (3 * fault_bound + 1, 3 * fault_bound + 1));
        assert!(fixture.ledger.is_halted() && !fixture.ledger.is_closing());
        assert_eq!(submit_payment(&mut fixture, 30), Err(Unorderable::Deferred));
    }
}

#[test]
fn exclusions_before_a_refusal_in_the_closing_block_still_apply() {
    let mut fixture = Fixture::new(5, 1);
    assert_eq!(fixture.apply_proof(0), build_applied(&[0]));
    assert!(matches!(fixture.apply_proof(1), Ok(Decision::Refused(_))));
    fixture.cross_boundary();
    assert_eq!((fixture.ledger.get_membership().get_voter_count(), fixture.ledger.is_halted()), (4, true));
    assert_eq!(fixture.apply_proof(1), Err(Unorderable::Duplicate { position: 1 }));
}

#[test]
fn a_halt_ends_only_when_every_refused_exclusion_fits() {
    let mut fixture = Fixture::new(4, 1);
    fixture.apply_proof(0).unwrap();
    fixture.apply_proof(1).unwrap();
    assert_eq!(admit_bank(&mut fixture, 4), build_applied(&[]));
    fixture.cross_boundary();
    assert!(fixture.ledger.is_halted());
    assert_eq!(admit_bank(&mut fixture, 5), build_applied(&[0, 1]));
    fixture.cross_boundary();
    let voters: Vec<_> = fixture.ledger.get_membership().get_voters().map(|voter| voter.bank).collect();
    assert_eq!(voters, [2, 3, 4, 5].map(get_bank));
    assert!(submit_payment(&mut fixture, 0).is_ok());
}

#[test]
fn readmission_needs_a_new_key_and_voids_old_proofs() {
    let mut fixture = Fixture::new(4, 1);
    fixture.apply_proof(0).unwrap();
    let readmit =
        |generation| MotionAction::Readmit { bank: get_bank(0), voting_key: build_voting_key(0, generation) };
    assert_eq!(fixture.apply_motion(readmit(0)), Ok(Decision::Rejected(MotionRejection::KeyAlreadyUsed)));
    assert!(fixture.ledger.is_halted());
    assert_eq!(fixture.apply_motion(readmit(1)), build_applied(&[]));
    assert_eq!(get_error_code(fixture.apply_proof(0)), ErrorCode::InvalidEvidence);
    fixture.cross_boundary();
    assert_eq!(get_error_code(fixture.apply_proof(0)), ErrorCode::InvalidEvidence);
    assert!(submit_payment(&mut fixture, 0).is_ok());
}

#[test]
fn only_an_exclusion_by_motion_can_be_withdrawn() {
    let mut fixture = Fixture::new(4, 1);
    let withdraw = |index| MotionAction::WithdrawExclusion { bank: get_bank(index) };
    assert!(matches!(
        fixture.apply_motion(MotionAction::Exclude { bank: get_bank(0) }),
        Ok(Decision::Refused(_))
    ));
    assert_eq!(fixture.apply_motion(withdraw(0)), build_applied(&[]));
    fixture.cross_boundary();
    assert!(!fixture.ledger.is_halted());
    fixture.apply_proof(1).unwrap();
    assert_eq!(fixture.apply_motion(withdraw(1)), Ok(Decision::Rejected(MotionRejection::NoSuchRefusal)));
    let replace = MotionAction::ReplaceVotingKey { bank: get_bank(1), voting_key: build_voting_key(1, 1) };
    assert_eq!(fixture.apply_motion(replace), Ok(Decision::Rejected(MotionRejection::AlreadyRefused)));
}

#[test]
fn a_proof_replaces_the_refusal_of_a_motion_once_and_only_under_rules_version_3() {
    for version in [2, 3] {
        let mut fixture = Fixture::with_rules(4, 1, version);
        fixture.apply_motion(MotionAction::Exclude { bank: get_bank(0) }).unwrap();
        assert_eq!(matches!(fixture.apply_proof(0), Ok(Decision::Refused(_))), version == 3);
        assert_eq!(fixture.apply_proof(0), Err(Unorderable::Duplicate { position: (version == 3).into() }));
        assert_eq!(fixture.ledger.get_halt().unwrap().refusals.len(), 1);
        fixture.apply_motion(MotionAction::WithdrawExclusion { bank: get_bank(0) }).unwrap();
        assert_eq!(fixture.ledger.is_halted(), version == 3);
    }
}

#[test]
fn a_proof_excludes_a_refused_member_if_there_is_room_for_one_exclusion() {
    let mut fixture = Fixture::new(4, 1);
    for index in [0, 1] {
        fixture.apply_motion(MotionAction::Exclude { bank: get_bank(index) }).unwrap();
    }
    assert_eq!(admit_bank(&mut fixture, 4), build_applied(&[]));
    fixture.cross_boundary();
    assert_eq!(fixture.apply_proof(0), build_applied(&[0]));
    fixture.cross_boundary();
    assert_eq!(admit_bank(&mut fixture, 5), build_applied(&[1]));
}

#[test]
fn a_replayed_or_forged_vote_is_no_proof() {
    let mut fixture = Fixture::new(5, 1);
    let (mut replayed, mut forged) = (fixture.consortium.build_proof(0), fixture.consortium.build_proof(1));
    replayed.second = replayed.first;
    forged.offender = get_bank(0);
    for proof in [replayed, forged] {
        assert_eq!(
            get_error_code(fixture.decide_item(Item::Proof(Box::new(proof)))),
            ErrorCode::InvalidEvidence
        );
    }
}

#[test]
fn approvals_count_only_for_the_voters_in_force() {
    let mut fixture = Fixture::new(5, 1);
    let mut motion = fixture
        .consortium
        .approve_motion(MotionAction::Fund { bank: get_bank(3), currency: get_euro(), amount: 1 }, 99);
    motion.approvals.truncate(3);
    let build_item = |motion: &meridel_types::SignedMotion| Item::Motion(Box::new(motion.clone()));
    assert_eq!(get_error_code(fixture.decide_item(build_item(&motion))), ErrorCode::InsufficientApprovals);
    fixture.apply_proof(0).unwrap();
    fixture.cross_boundary();
    assert_eq!(get_error_code(fixture.decide_item(build_item(&motion))), ErrorCode::InsufficientApprovals);
    motion.approvals.push(motion.approvals[2]);
    assert_eq!(get_error_code(fixture.decide_item(build_item(&motion))), ErrorCode::InvalidMotion);
}

#[test]
fn a_motion_executes_once_and_expires() {
    let mut fixture = Fixture::new(4, 1);
    let fund = |amount| MotionAction::Fund { bank: get_bank(0), currency: get_euro(), amount };
    let motion = fixture.consortium.approve_motion(fund(7), 99);
    let item = Item::Motion(Box::new(motion.clone()));
    assert_eq!(fixture.decide_item(item.clone()), build_applied(&[]));
    assert_eq!(
        fixture.apply_motion(fund(-TEST_BALANCE - 8)),
        Ok(Decision::Rejected(MotionRejection::BalanceOutOfRange))
    );
    assert_eq!(fixture.decide_item(item), Err(Unorderable::Duplicate { position: 0 }));
    assert_eq!((fixture.get_balances()[0], fixture.ledger.is_closing()), (TEST_BALANCE + 7, false));
    fixture.time_ms = motion.motion.expires_at_ms + 1;
    let expired = Item::Motion(Box::new(fixture.consortium.approve_motion(fund(1), 100)));
    assert_eq!(get_error_code(fixture.decide_item(expired)), ErrorCode::MotionExpired);
}

#[test]
fn a_new_key_needs_proof_of_possession_and_closes_the_epoch() {
    let mut fixture = Fixture::new(4, 1);
    let secret_key = derive_secrets(0, 1, SignatureScheme::Ed25519).payment_key;
    let replace = |owner| MotionAction::ReplaceKey {
        bank: get_bank(0),
        role: KeyRole::Payment,
        key: ProvenKey::new(get_bank(owner), KeyRole::Payment, &secret_key),
    };
    assert_eq!(get_error_code(fixture.apply_motion(replace(1))), ErrorCode::InvalidKey);
    assert_eq!(fixture.apply_motion(replace(0)), build_applied(&[]));
    fixture.cross_boundary();
    let batch = fixture.consortium.build_batch(0, "a", &[(1, 5)]).sign(&secret_key);
    let key = fixture.ledger.find_payment_key(get_bank(0)).unwrap();
    assert!(key.verify(&batch.compute_signing_digest(), batch.get_signature()));
}
