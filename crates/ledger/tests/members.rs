//! Members without a node.

mod support;

use meridel_ledger::Unorderable;
use meridel_types::{
    Addresses, BatchResult, Decision, ErrorCode, Member, MemberStatus, MotionAction, MotionRejection,
    Outcome, SignatureScheme,
    testing::{build_test_member, derive_secrets, get_euro},
};
use support::{Fixture, get_bank, get_error_code};

fn build_member(index: usize, has_node: bool) -> Box<Member> {
    let member = build_test_member(&derive_secrets(index, 0, SignatureScheme::Ed25519));
    Box::new(if has_node { member } else { Member { addresses: Addresses::default(), ..member } })
}

fn is_applied(decision: Result<Decision, Unorderable>) -> bool {
    matches!(decision, Ok(Decision::Applied { .. }))
}

fn build_removal(index: usize) -> MotionAction {
    MotionAction::ChangeAddresses { bank: get_bank(index), addresses: Addresses::default() }
}

#[test]
fn a_member_without_a_node_pays_and_gets_addresses_with_its_vote() {
    let mut fixture = Fixture::new(4, 1);
    assert!(is_applied(fixture.apply_motion(MotionAction::Register { member: build_member(4, false) })));
    fixture.cross_boundary();
    let limit = MotionAction::ChangeLimit { bank: get_bank(4), currency: get_euro(), credit_limit: 5 };
    assert!(is_applied(fixture.apply_motion(limit)));
    fixture.consortium.secrets.push(derive_secrets(4, 0, SignatureScheme::Ed25519));
    fixture.restore_from_snapshot();
    let batch = fixture.consortium.sign_batch(4, "payment", &[(1, 5)]);
    assert_eq!(fixture.apply_batch(batch), Ok(BatchResult::Executed(vec![Outcome::Settled])));

    let admission = fixture.apply_motion(MotionAction::Admit { member: build_member(4, false) });
    assert_eq!(get_error_code(admission), ErrorCode::Malformed);
    assert!(is_applied(fixture.apply_motion(MotionAction::Admit { member: build_member(4, true) })));
    let record = fixture.ledger.find_member(get_bank(4)).unwrap();
    assert_eq!((&record.member, record.status), (&*build_member(4, true), MemberStatus::Voter));
}

#[test]
fn only_a_member_that_has_never_voted_can_drop_its_addresses() {
    let mut fixture = Fixture::new(5, 1);
    assert!(is_applied(fixture.apply_motion(MotionAction::Register { member: build_member(5, true) })));
    assert!(is_applied(fixture.apply_proof(2)));
    fixture.cross_boundary();
    for index in [0, 2] {
        let rejection = Decision::Rejected(MotionRejection::AlreadyAVoter);
        assert_eq!(fixture.apply_motion(build_removal(index)), Ok(rejection));
    }
    assert!(is_applied(fixture.apply_motion(build_removal(5))));
    assert!(!fixture.ledger.find_member(get_bank(5)).unwrap().member.has_node());
}

#[test]
fn earlier_rules_and_genesis_require_addresses() {
    let mut fixture = Fixture::with_rules(4, 1, 3);
    for action in [MotionAction::Register { member: build_member(4, false) }, build_removal(0)] {
        assert_eq!(get_error_code(fixture.apply_motion(action)), ErrorCode::UnsupportedVersion);
    }
    let mut genesis = (*fixture.consortium.genesis).clone();
    genesis.members[0].addresses = Addresses::default();
    assert_eq!(genesis.verify().unwrap_err().code, ErrorCode::Malformed);
}
