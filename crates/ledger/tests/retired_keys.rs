//! A proof counts after its key has been replaced, unless a motion declared the key stolen.

mod support;

use meridel_ledger::Unorderable;
use meridel_types::{
    Decision, EquivocationProof, ErrorCode, Item, MotionAction, MotionRejection, ProvenVotingKey,
    SignatureScheme, SignedStatement, Statement, VotingSecretKey, testing::derive_secrets,
};
use support::{Fixture, get_bank, get_error_code};

const OFFENDER: usize = 2;

fn get_key(generation: u64) -> VotingSecretKey {
    derive_secrets(OFFENDER, generation, SignatureScheme::Ed25519).voting_key
}

fn prove_key(generation: u64) -> ProvenVotingKey {
    ProvenVotingKey::new(get_bank(OFFENDER), &get_key(generation))
}

fn replace_key(fixture: &mut Fixture, generation: u64) {
    let action =
        MotionAction::ReplaceVotingKey { bank: get_bank(OFFENDER), voting_key: prove_key(generation) };
    assert_eq!(fixture.apply_motion(action), Ok(Decision::Applied { excluded: vec![] }));
}

fn declare_stolen(fixture: &mut Fixture, generation: u64, replacement: Option<u64>) -> Decision {
    let (bank, key) = (get_bank(OFFENDER), prove_key(generation).key);
    let replacement = replacement.map(|generation| Box::new(prove_key(generation)));
    fixture.apply_motion(MotionAction::DeclareKeyStolen { bank, key, replacement }).unwrap()
}

fn submit_proof(fixture: &mut Fixture, generation: u64, epoch: u64) -> Result<Decision, Unorderable> {
    let proof = fixture.consortium.build_proof(OFFENDER);
    let [first, second] = [proof.first, proof.second].map(|signed| {
        let statement = Statement { epoch, ..signed.statement };
        SignedStatement { statement, signature: get_key(generation).sign(&statement.compute_digest()) }
    });
    fixture.decide_item(Item::Proof(Box::new(EquivocationProof { first, second, ..proof })))
}

fn build_exclusion() -> Result<Decision, Unorderable> {
    Ok(Decision::Applied { excluded: vec![get_bank(OFFENDER)] })
}

#[test]
fn a_proof_counts_after_any_number_of_replacements() {
    for generation in 0..=3 {
        let mut fixture = Fixture::new(5, 1);
        for next_generation in 1..=3 {
            replace_key(&mut fixture, next_generation);
            fixture.cross_boundary();
        }
        assert_eq!(get_error_code(submit_proof(&mut fixture, 9, generation)), ErrorCode::InvalidEvidence);
        assert_eq!(submit_proof(&mut fixture, generation, generation), build_exclusion());
    }
}

#[test]
fn a_proof_counts_in_the_block_that_replaces_its_key() {
    let mut fixture = Fixture::new(5, 1);
    replace_key(&mut fixture, 1);
    assert_eq!(submit_proof(&mut fixture, 0, 0), build_exclusion());
    fixture.cross_boundary();
    assert_eq!(fixture.ledger.get_membership().find_index(get_bank(OFFENDER)), None);
}

#[test]
fn a_proof_counts_once() {
    let mut fixture = Fixture::new(5, 1);
    replace_key(&mut fixture, 1);
    fixture.cross_boundary();
    assert_eq!(submit_proof(&mut fixture, 0, 0), build_exclusion());
    fixture.cross_boundary();
    fixture
        .apply_motion(MotionAction::Readmit { bank: get_bank(OFFENDER), voting_key: prove_key(2) })
        .unwrap();
    fixture.cross_boundary();
    replace_key(&mut fixture, 3);
    fixture.cross_boundary();
    for generation in [0, 1] {
        assert_eq!(
            get_error_code(submit_proof(&mut fixture, generation, generation)),
            ErrorCode::InvalidEvidence
        );
    }
}

#[test]
fn only_the_key_that_is_declared_stolen_is_void() {
    let mut fixture = Fixture::new(5, 1);
    for generation in [1, 2] {
        replace_key(&mut fixture, generation);
        fixture.cross_boundary();
    }
    let (rejected, applied) =
        (Decision::Rejected(MotionRejection::NoSuchKey), Decision::Applied { excluded: vec![] });
    assert_eq!(declare_stolen(&mut fixture, 2, None), rejected, "the current key needs a replacement");
    assert_eq!(declare_stolen(&mut fixture, 1, Some(3)), rejected);
    assert_eq!(declare_stolen(&mut fixture, 0, None), applied);
    assert_eq!(declare_stolen(&mut fixture, 2, Some(3)), applied);
    assert_eq!(get_error_code(submit_proof(&mut fixture, 2, 2)), ErrorCode::InvalidEvidence);
    fixture.cross_boundary();
    for generation in [0, 2] {
        assert_eq!(
            get_error_code(submit_proof(&mut fixture, generation, generation)),
            ErrorCode::InvalidEvidence
        );
    }
    assert_eq!(submit_proof(&mut fixture, 1, 1), build_exclusion());
}
