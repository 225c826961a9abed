//! A snapshot from a peer is accepted only if a certified state covers all of it.

mod support;

use meridel_ledger::LedgerSnapshot;
use meridel_types::{
    MotionAction, ProvenVotingKey, SignatureScheme, decode, encode, testing::derive_secrets,
};
use support::{Fixture, get_bank};

#[test]
fn a_change_of_any_byte_is_refused() {
    let mut fixture = Fixture::new(5, 1);
    let batch = fixture.consortium.sign_batch(0, "batch", &[(1, 5)]);
    fixture.apply_batch(batch).unwrap();
    fixture.apply_motion(MotionAction::Exclude { bank: get_bank(4) }).unwrap();
    let (bank, secrets) = (get_bank(1), derive_secrets(1, 1, SignatureScheme::Ed25519));
    let voting_key = ProvenVotingKey::new(bank, &secrets.voting_key);
    fixture.apply_motion(MotionAction::ReplaceVotingKey { bank, voting_key }).unwrap();
    fixture.apply_motion(MotionAction::ChangeAllowance { bank: Some(bank), daily_bytes: 1 }).unwrap();
    fixture.apply_motion(MotionAction::ResetTime { from_ms: fixture.time_ms, to_ms: 1 }).unwrap();
    let closing = &fixture.ledger;
    assert!(closing.to_snapshot().verify(closing.get_membership(), &closing.compute_commitment()).is_err());
    fixture.cross_boundary();
    fixture.apply_motion(MotionAction::Exclude { bank: get_bank(3) }).unwrap();
    assert!(fixture.ledger.is_halted());

    let (membership, certified) = (fixture.ledger.get_membership(), fixture.ledger.compute_commitment());
    let original = fixture.ledger.to_snapshot();
    original.verify(membership, &certified).unwrap();
    let (bytes, mut refused_count) = (encode(&original), 0);
    for index in 0..bytes.len() {
        let mut changed = bytes.clone();
        changed[index] ^= 1;
        if let Ok(snapshot) = decode::<LedgerSnapshot>(&changed) {
            assert!(snapshot.verify(membership, &certified).is_err(), "byte {index} is not covered");
            refused_count += 1;
        }
    }
    assert!(2 * refused_count > bytes.len(), "only {refused_count} changed snapshots were decodable");
}
