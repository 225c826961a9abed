use meridel_types::{DismissalReason::*, testing::TestConsortium, *};

use crate::common::SCHEMES;

#[test]
fn only_two_signed_statements_that_differ_in_the_block_hash_alone_are_proof() {
    for scheme in SCHEMES {
        let consortium = TestConsortium::with_scheme(4, 1, scheme);
        let (membership, proof) = (consortium.genesis.build_membership().unwrap(), consortium.build_proof(1));
        assert_eq!(proof.verify(&membership), Ok(()));
        let second = proof.second.statement;
        for (statement, signer, expected) in [
            (proof.first.statement, 1, IdenticalStatement),
            // Other signature bytes on the same statement are no conflict either.
            (proof.first.statement, 2, IdenticalStatement),
            (Statement { chain_id: Hash::ZERO, ..second }, 1, WrongChain),
            (Statement { epoch: 1, ..second }, 1, DifferentEpoch),
            (Statement { view: 1, ..second }, 1, DifferentView),
            (Statement { height: 2, ..second }, 1, DifferentHeight),
            (Statement { kind: StatementKind::Commit, ..second }, 1, DifferentKind),
            (second, 2, InvalidSignature),
        ] {
            let signature = consortium.secrets[signer].voting_key.sign(&statement.compute_digest());
            let other = SignedStatement { statement, signature };
            assert_eq!(EquivocationProof { second: other, ..proof }.verify(&membership), Err(expected));
            assert_eq!(
                EquivocationProof { first: other, second: proof.first, ..proof }.verify(&membership),
                Err(expected)
            );
        }
        let accuse = |index| {
            EquivocationProof { offender: BankId::from_devnet_index(index), ..proof }.verify(&membership)
        };
        assert_eq!((accuse(0), accuse(9)), (Err(InvalidSignature), Err(NotAVoter)));
    }
}
