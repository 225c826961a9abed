mod support;

use meridel_consensus::{Recorded, Tally, TimeoutTally};
use meridel_types::{
    Header, MultiSignature, Rank, SignedStatement, Statement, StatementKind::Prepare, VoterIndex,
};
use support::{Fixture, VIEW, build_child};

const LOW: Rank = Rank { view: 0, height: 1 };
const HIGH: Rank = Rank { view: 1, height: 1 };

fn sign_vote(fixture: &Fixture, voter: VoterIndex, header: &Header) -> SignedStatement {
    let statement = header.build_statement(fixture.consortium.chain_id, Prepare);
    SignedStatement { statement, signature: fixture.get_keys(voter)[0].sign(&statement.compute_digest()) }
}

/// Returns true if the vote completes a quorum.
fn record_vote(fixture: &Fixture, tally: &mut Tally, voter: VoterIndex, header: &Header) -> bool {
    let recorded = tally.record_statement(&fixture.membership, voter, sign_vote(fixture, voter, header));
    matches!(recorded, Recorded::First { is_quorum: true })
}

fn record_timeout(fixture: &Fixture, tally: &mut TimeoutTally, voter: VoterIndex, view: u64, rank: Rank) {
    let (statement, signature) = fixture.sign_timeout(voter, view, rank);
    tally.record_timeout(voter, statement, signature);
}

#[test]
fn a_quorum_of_distinct_voters_for_one_block_gives_one_certificate() {
    let (fixture, mut tally) = (Fixture::new(), Tally::default());
    let [header, other] = [0, 1].map(|payload| build_child(&fixture.genesis, VIEW, payload));
    for (voter, header) in [(0, &header), (0, &header), (1, &other), (1, &header), (2, &header)] {
        assert!(!record_vote(&fixture, &mut tally, voter, header));
    }
    assert_eq!(tally.build_certificate(&fixture.membership, Prepare, &header), Ok(None));
    assert!(record_vote(&fixture, &mut tally, 3, &header));
    let certificate = tally.build_certificate(&fixture.membership, Prepare, &header).unwrap().unwrap();
    assert_eq!(Vec::from_iter(certificate.votes.signers.iter()), [0, 2, 3]);
    assert!(fixture.membership.verify_certificate(&certificate.to_arc()).is_ok());
    assert_eq!(tally.build_certificate(&fixture.membership, Prepare, &header), Ok(None));
}

#[test]
fn a_second_vote_returns_the_first_until_it_is_pruned() {
    let (fixture, mut tally) = (Fixture::new(), Tally::default());
    let [first, second] =
        [0, 1].map(|payload| sign_vote(&fixture, 0, &build_child(&fixture.genesis, VIEW, payload)));
    let rank = first.statement.get_rank();
    tally.record_statement(&fixture.membership, 0, first);
    tally.prune_below(rank);
    assert!(
        matches!(tally.record_statement(&fixture.membership, 0, second), Recorded::Repeated(earlier) if *earlier == first)
    );
    tally.prune_below(Rank { height: rank.height + 1, ..rank });
    assert_eq!(tally.find_statement(rank, Prepare, 0), None);
}

#[test]
fn a_forged_vote_is_dropped_and_another_voter_completes_the_quorum() {
    let (fixture, mut tally) = (Fixture::new(), Tally::default());
    let header = build_child(&fixture.genesis, VIEW, 0);
    for (voter, signer) in [(0, 0), (1, 0), (2, 2)] {
        tally.record_statement(&fixture.membership, voter, sign_vote(&fixture, signer, &header));
    }
    assert_eq!(tally.build_certificate(&fixture.membership, Prepare, &header), Err(vec![1]));
    assert_eq!(tally.build_certificate(&fixture.membership, Prepare, &header), Ok(None));
    assert!(record_vote(&fixture, &mut tally, 3, &header));
    assert!(tally.build_certificate(&fixture.membership, Prepare, &header).unwrap().is_some());
}

fn build_aggregate(fixture: &Fixture, voters: &[VoterIndex], header: &Header) -> (Statement, MultiSignature) {
    let statement = header.build_statement(fixture.consortium.chain_id, Prepare);
    let votes = voters.iter().map(|&voter| (voter, sign_vote(fixture, voter, header).signature)).collect();
    (statement, fixture.membership.aggregate_votes(&statement.compute_digest(), votes).unwrap())
}

#[test]
fn a_voter_counts_once_across_aggregates_and_single_votes() {
    let (fixture, mut tally) = (Fixture::new(), Tally::default());
    let header = build_child(&fixture.genesis, VIEW, 0);
    for voters in [[1, 3], [1, 3], [2, 3]] {
        let (statement, votes) = build_aggregate(&fixture, &voters, &header);
        assert!(!tally.record_aggregate(&fixture.membership, 1, statement, &votes));
    }
    assert!(!record_vote(&fixture, &mut tally, 3, &header));
    assert_eq!(tally.build_certificate(&fixture.membership, Prepare, &header), Ok(None));
    assert!(record_vote(&fixture, &mut tally, 2, &header));
    let certificate = tally.build_certificate(&fixture.membership, Prepare, &header).unwrap().unwrap();
    assert_eq!(Vec::from_iter(certificate.votes.signers.iter()), [1, 2, 3]);
    assert!(fixture.membership.verify_certificate(&certificate.to_arc()).is_ok());
}

#[test]
fn an_aggregate_on_another_block_removes_no_signer_from_a_certificate() {
    let (fixture, mut tally) = (Fixture::new(), Tally::default());
    let [header, other] = [0, 1].map(|payload| build_child(&fixture.genesis, VIEW, payload));
    let (statement, votes) = build_aggregate(&fixture, &[2, 3], &other);
    tally.record_aggregate(&fixture.membership, 3, statement, &votes);
    (0..3).for_each(|voter| _ = record_vote(&fixture, &mut tally, voter, &header));
    let certificate = tally.build_certificate(&fixture.membership, Prepare, &header).unwrap().unwrap();
    assert_eq!(Vec::from_iter(certificate.votes.signers.iter()), [0, 1, 2]);
    assert!(fixture.membership.verify_certificate(&certificate.to_arc()).is_ok());
}

#[test]
fn a_forged_aggregate_blames_its_sender_and_hides_no_vote() {
    let (fixture, mut tally) = (Fixture::new(), Tally::default());
    let header = build_child(&fixture.genesis, VIEW, 0);
    let (statement, mut forged) = build_aggregate(&fixture, &[0, 3], &header);
    forged.signers = [1, 2].into_iter().collect();
    assert!(!tally.record_aggregate(&fixture.membership, 3, statement, &forged));
    assert_eq!(tally.drop_invalid_aggregates(&fixture.membership, header.get_rank(), Prepare), [3]);
    assert!(!tally.has_vote(header.get_rank(), Prepare, 1));

    tally.record_aggregate(&fixture.membership, 3, statement, &forged);
    (0..3).for_each(|voter| _ = record_vote(&fixture, &mut tally, voter, &header));
    assert_eq!(tally.build_certificate(&fixture.membership, Prepare, &header), Err(vec![3]));
    let certificate = tally.build_certificate(&fixture.membership, Prepare, &header).unwrap().unwrap();
    assert_eq!(Vec::from_iter(certificate.votes.signers.iter()), [0, 1, 2]);
}

#[test]
fn a_timeout_counts_only_up_to_the_own_highest_rank() {
    let (fixture, mut tally) = (Fixture::new(), TimeoutTally::default());
    for (voter, rank) in [(0, LOW), (1, LOW), (2, HIGH)] {
        record_timeout(&fixture, &mut tally, voter, VIEW, rank);
    }
    assert_eq!(tally.build_certificate(&fixture.membership, LOW), Ok(None));
    let certificate = tally.build_certificate(&fixture.membership, HIGH).unwrap().unwrap();
    assert_eq!((certificate.view, certificate.get_highest_rank()), (VIEW, HIGH));
    assert!(fixture.membership.verify_timeout_certificate(&certificate.to_arc()).is_ok());
    record_timeout(&fixture, &mut tally, 2, VIEW, LOW);
    record_timeout(&fixture, &mut tally, 0, VIEW, HIGH);
    assert!(tally.build_certificate(&fixture.membership, LOW).unwrap().is_some());
}

#[test]
fn timeouts_of_different_views_do_not_add_up() {
    let (fixture, mut tally) = (Fixture::new(), TimeoutTally::default());
    for (voter, view) in [(0, VIEW), (1, VIEW), (1, VIEW + 1), (2, VIEW + 1)] {
        record_timeout(&fixture, &mut tally, voter, view, LOW);
    }
    assert_eq!(tally.build_certificate(&fixture.membership, HIGH), Ok(None));
    assert_eq!([VIEW, VIEW + 1].map(|view| tally.collect_voters(view).count()), [3, 2]);
    record_timeout(&fixture, &mut tally, 3, VIEW, LOW);
    record_timeout(&fixture, &mut tally, 3, VIEW + 1, LOW);
    assert_eq!(tally.build_certificate(&fixture.membership, HIGH).unwrap().unwrap().view, VIEW + 1);
    tally.prune_below(VIEW + 2);
    assert!(!tally.has_timeouts());
}

#[test]
fn a_forged_timeout_is_dropped() {
    let (fixture, mut tally) = (Fixture::new(), TimeoutTally::default());
    for (voter, signer) in [(0, 0), (1, 0), (2, 2)] {
        let (statement, signature) = fixture.sign_timeout(signer, VIEW, LOW);
        tally.record_timeout(voter, statement, signature);
    }
    assert_eq!(tally.build_certificate(&fixture.membership, LOW), Err(vec![1]));
    assert_eq!(Vec::from_iter(tally.collect_voters(VIEW).iter()), [0, 2]);
}
