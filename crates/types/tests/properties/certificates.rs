use std::sync::Arc;

use meridel_types::{testing::TestConsortium, *};
use rand::{RngExt, SeedableRng, rngs::StdRng};

use crate::common::{SCHEMES, TestLedger, hash_label};

#[test]
fn two_quorums_share_an_honest_voter_for_every_voter_count_and_fault_bound() {
    let key = VotingSecretKey::from_seed(SignatureScheme::Ed25519, [1; 32]).get_public_key();
    let voters: Vec<_> =
        (0..151).map(|index| Voter { bank: BankId::from_devnet_index(index), key }).collect();
    for fault_bound in 0..=50 {
        let mut membership = Membership::new(Hash::ZERO, 0, fault_bound, voters.clone()).unwrap();
        let liar_count = usize::from(fault_bound);
        for voter_count in (3 * liar_count + 1..=151).rev() {
            let quorum = membership.get_quorum();
            assert_eq!(
                (membership.get_voter_count(), membership.get_fault_bound()),
                (voter_count, fault_bound)
            );
            assert!(2 * quorum - voter_count > liar_count && quorum + liar_count == voter_count);
            let next = membership.apply_delta(&MembershipDelta { removed: vec![0], added: vec![] });
            assert_eq!(next.is_ok(), voter_count > 3 * liar_count + 1);
            membership = next.unwrap_or(membership);
        }
    }
}

/// With five voters and one liar, 2f + 1 votes could be gathered on both sides of a split.
#[test]
fn exactly_the_signer_sets_of_n_minus_f_certify() {
    for scheme in SCHEMES {
        let epoch = &TestLedger::new(scheme).epochs[0];
        for mask in 1..32u8 {
            let votes = epoch
                .collect_votes((0..5).filter(|index| mask >> index & 1 == 1), &epoch.compute_commit_digest());
            let certificate = Arc::new(Certificate { votes, ..(*epoch.certificate).clone() });
            assert_eq!(epoch.membership.verify_commit(&certificate).is_ok(), mask.count_ones() >= 4);
        }
    }
}

#[test]
fn aggregation_names_exactly_the_invalid_voters() {
    let mut rng = StdRng::seed_from_u64(3);
    for (scheme, other_scheme) in [(SCHEMES[0], SCHEMES[1]), (SCHEMES[1], SCHEMES[0])] {
        let consortium = TestConsortium::with_scheme(13, 3, scheme);
        let (membership, digest) = (consortium.genesis.build_membership().unwrap(), hash_label("block"));
        for round in 0..40 {
            let expected: Vec<VoterIndex> = (0..13).filter(|_| rng.random_ratio(round % 5, 5)).collect();
            let build_vote = |index: VoterIndex| {
                let key = &consortium.secrets[usize::from(index)].voting_key;
                let signature = match (expected.contains(&index), rng.random_range(0..4)) {
                    (false, _) => key.sign(&digest),
                    (true, 0) => VotingSecretKey::from_seed(other_scheme, [1; 32]).sign(&digest),
                    (true, 1) => VoteSignature::Bls12381(BlsSignature([1; 96])),
                    (true, _) => key.sign(&Hash(rng.random())),
                };
                (index, signature)
            };
            let result = membership.aggregate_votes(&digest, (0..13).rev().map(build_vote).collect());
            assert_eq!(
                result.map(|votes| votes.signers.count()),
                if expected.is_empty() { Ok(13) } else { Err(expected) }
            );
        }
        let signature = consortium.secrets[0].voting_key.sign(&digest);
        assert_eq!(membership.aggregate_votes(&digest, vec![(0, signature), (13, signature)]), Err(vec![13]));
        assert_eq!(
            membership.aggregate_votes(&digest, vec![(0, signature); 10]),
            membership.aggregate_votes(&digest, vec![(0, signature)])
        );
    }
}

/// Two swapped BLS aggregates have the right sum, so only the random coefficients reveal them.
#[test]
fn a_batch_of_commits_gives_the_results_of_single_checks() {
    let ledgers = SCHEMES.map(TestLedger::new);
    let mut commits = Vec::new();
    for epochs in ledgers.iter().map(|ledger| &ledger.epochs) {
        let swap = |index: usize, other: usize| {
            let mut certificate = (*epochs[index].certificate).clone();
            certificate.votes.signature = epochs[other].certificate.votes.signature.clone();
            (&epochs[index].membership, Arc::new(certificate))
        };
        commits.extend([swap(0, 0), swap(2, 3), swap(1, 1), swap(3, 2), swap(3, 3)]);
        commits.push((
            &epochs[0].membership,
            epochs[0].certify(StatementKind::Prepare, epochs[0].certificate.header),
        ));
    }
    let commits: Vec<_> =
        commits.iter().map(|(membership, certificate)| (*membership, certificate)).collect();
    let expected: Vec<_> =
        commits.iter().map(|(membership, certificate)| membership.verify_commit(certificate)).collect();
    assert_eq!(
        Vec::from_iter(expected.iter().map(Result::is_ok)),
        [true, false, true, false, true, false].repeat(2)
    );
    assert_eq!(verify_commits(&commits), expected);
}

#[test]
fn a_timeout_certificate_needs_a_quorum_of_distinct_signers_on_their_own_ranks() {
    for scheme in SCHEMES {
        let epoch = &TestLedger::new(scheme).epochs[0];
        let build_group = |height, voters: &[VoterIndex]| {
            let statement = TimeoutStatement { epoch: 0, view: 3, highest_rank: Rank { view: 1, height } };
            let digest = statement.compute_digest(epoch.signers.chain_id);
            (statement.highest_rank, epoch.collect_votes(voters.iter().copied(), &digest))
        };
        let is_valid = |view, groups| {
            epoch
                .membership
                .verify_timeout_certificate(&Arc::new(TimeoutCertificate { epoch: 0, view, groups }))
                .is_ok()
        };
        let (low, high) = (build_group(1, &[0, 2, 4]), build_group(2, &[3]));
        assert!(is_valid(3, vec![low.clone(), high.clone()]));
        assert!(!is_valid(4, vec![low.clone(), high.clone()]));
        assert!(!is_valid(3, vec![high.clone(), low.clone()]));
        assert!(!is_valid(3, vec![low.clone()]));
        assert!(!is_valid(3, vec![low.clone(), build_group(2, &[2])]));
        assert!(!is_valid(3, vec![(Rank::default(), high.1.clone()), low.clone()]));
        // A group without signers must not raise the highest rank.
        for signature in [AggregateSignature::Ed25519(vec![]), high.1.signature.clone()] {
            let unsigned =
                (Rank { view: 2, height: 9 }, MultiSignature { signers: SignerSet::default(), signature });
            assert!(!is_valid(3, vec![low.clone(), high.clone(), unsigned]));
        }
    }
}

#[test]
fn a_rogue_bls_key_could_forge_a_certificate_but_cannot_register() {
    use blst::min_sig::{AggregatePublicKey, PublicKey};
    let consortium = TestConsortium::with_scheme(4, 1, SignatureScheme::Bls12381);
    let (mut genesis, liar) = ((*consortium.genesis).clone(), &consortium.secrets[3]);
    let decode_key = |member: &Member| {
        AggregatePublicKey::from_public_key(&PublicKey::uncompress(member.voting_key.key.as_bytes()).unwrap())
    };
    let mut rogue_key = decode_key(&genesis.members[3]);
    genesis.members[..3].iter().for_each(|member| rogue_key.sub_aggregate(&decode_key(member)));
    let key = VotingKey::Bls12381(BlsPublicKey(rogue_key.to_public_key().compress()));
    let digest = Hash::digest_value("meridel/possession/1", &(liar.bank, KeyRole::Voting, key.as_bytes()));
    genesis.members[3].voting_key = ProvenVotingKey { key, possession_proof: liar.voting_key.sign(&digest) };

    let (header, kind) = (TestLedger::new(SCHEMES[0]).epochs[0].certificate.header, StatementKind::Commit);
    let digest = header.build_statement(genesis.compute_chain_id(), kind).compute_digest();
    let VoteSignature::Bls12381(signature) = liar.voting_key.sign(&digest) else { unreachable!() };
    let votes =
        MultiSignature { signers: (0..4).collect(), signature: AggregateSignature::Bls12381(signature) };
    assert!(
        genesis
            .build_membership()
            .unwrap()
            .verify_commit(&Arc::new(Certificate { kind, header, votes }))
            .is_ok()
    );
    assert_eq!(genesis.verify().unwrap_err().code, ErrorCode::InvalidKey);
}
