//! Planted violations, each of which the checker must report.

use std::sync::Arc;

use meridel_replica::{Justification, Message, Proposal, Timeout, Vote, VoteRouting};
use meridel_types::{
    BatchResult, Certificate, Decision, Entry, EntryBody, ExecutedEntry, Hash, Header, Item,
    LedgerCommitment, Outcome, Payload, Rank, Statement, StatementKind, TimeoutCertificate, TimeoutStatement,
};

use crate::{Check, Cluster, ClusterConfig, Violation, get_bank};

fn create_cluster() -> Cluster {
    Cluster::new(ClusterConfig::new(4, 1), 0)
}

fn get_check<T>(result: Result<T, Violation>) -> Option<Check> {
    result.err().map(|violation| violation.check)
}

fn append_entry(cluster: &mut Cluster, position: usize, body: EntryBody) -> Option<Check> {
    let entry = Entry { epoch: 0, time_ms: cluster.get_unix_ms(), body };
    get_check(cluster.checker.observe_entry(position, &ExecutedEntry::new(entry, position as u64, None)))
}

fn build_settled_batch(cluster: &Cluster, batch_id: &str, amount: u64) -> EntryBody {
    let Item::Batch(batch) = cluster.sign_batch(cluster.build_batch(0, batch_id, amount)) else {
        unreachable!()
    };
    EntryBody::Batch { batch, result: BatchResult::Executed(vec![Outcome::Settled]) }
}

fn send_vote(cluster: &mut Cluster, statement: Statement) -> Option<Check> {
    let signature = cluster.sign_statement(0, statement).signature;
    let vote = Vote::from(meridel_types::SignedStatement { statement, signature });
    get_check(cluster.checker.observe_message(0, &Message::Vote(Box::new(vote))))
}

fn send_timeout(cluster: &mut Cluster) -> Option<Check> {
    let signature = cluster.sign_statement(0, cluster.build_statement(0)).signature;
    let statement = TimeoutStatement { epoch: 0, view: 0, highest_rank: Rank::default() };
    get_check(cluster.checker.observe_message(0, &Message::Timeout(Timeout { statement, signature })))
}

#[test]
fn wrong_batch_entries_are_reported() {
    let cases = [
        (0, "other", 1, Check::Fork),
        (1, "first", 1, Check::ExactlyOnce),
        (1, "overdraft", 1_000, Check::Outcome),
    ];
    for (position, batch_id, amount, expected) in cases {
        let mut cluster = create_cluster();
        let [first, second] =
            [("first", 1), (batch_id, amount)].map(|(id, amount)| build_settled_batch(&cluster, id, amount));
        assert_eq!(append_entry(&mut cluster, 0, first), None);
        assert_eq!(append_entry(&mut cluster, position, second), Some(expected));
    }
}

#[test]
fn a_uetr_that_settles_twice_is_reported() {
    let mut cluster = create_cluster();
    for (position, expected) in [(0, None), (1, Some(Check::ExactlyOnce))] {
        let mut batch = cluster.build_batch(0, &position.to_string(), 1);
        batch.transfers[0].uetr = Some(meridel_types::Uetr([1; 16]));
        let Item::Batch(batch) = cluster.sign_batch(batch) else { unreachable!() };
        let body = EntryBody::Batch { batch, result: BatchResult::Executed(vec![Outcome::Settled]) };
        assert_eq!(append_entry(&mut cluster, position, body), expected);
    }
}

#[test]
fn wrong_exclusions_are_reported() {
    for (is_guilty, expected) in [(false, Check::Exclusion), (true, Check::FaultBound)] {
        let mut cluster = create_cluster();
        let proof =
            Box::new(if is_guilty { cluster.build_proof(1) } else { create_cluster().build_proof(1) });
        let decision = Decision::Applied { excluded: vec![get_bank(1)] };
        assert_eq!(append_entry(&mut cluster, 0, EntryBody::Proof { proof, decision }), Some(expected));
    }
}

#[test]
fn only_a_proposal_that_is_signed_after_the_timeout_is_reported() {
    let mut cluster = create_cluster();
    let Statement { epoch, view, .. } = cluster.build_statement(1);
    let observe_proposal = |cluster: &mut Cluster, height| {
        get_check(cluster.checker.observe_signed_proposal(0, epoch, Rank { view, height }))
    };
    assert_eq!(observe_proposal(&mut cluster, 1), None);
    assert_eq!(send_timeout(&mut cluster), None);
    assert_eq!(observe_proposal(&mut cluster, 1), None);
    assert_eq!(observe_proposal(&mut cluster, 2), Some(Check::VoteAfterTimeout));
}

#[test]
fn broken_voting_rules_are_reported() {
    let first = create_cluster().build_statement(1);
    let (conflicting, next) = (create_cluster().build_statement(2), Statement { height: 2, ..first });
    let start_cluster = |statement| {
        let mut cluster = create_cluster();
        assert_eq!(send_vote(&mut cluster, statement), None);
        cluster
    };
    assert_eq!(send_vote(&mut start_cluster(first), conflicting), Some(Check::Equivocation));
    assert_eq!(send_vote(&mut start_cluster(first), Statement { epoch: 1, ..first }), Some(Check::Boundary));

    let mut cluster = start_cluster(first);
    cluster.checker.observe_restart(0);
    assert_eq!(send_vote(&mut cluster, next), Some(Check::Fence));

    let mut cluster = start_cluster(first);
    assert_eq!(send_timeout(&mut cluster), None);
    assert_eq!(send_vote(&mut cluster, next), Some(Check::VoteAfterTimeout));

    let mut cluster = start_cluster(Statement { kind: StatementKind::Commit, ..first });
    assert_eq!(send_timeout(&mut cluster), Some(Check::HighestCertificate));
}

/// Node 0 votes for the first block of view 1, whose attached timeouts rank above its parent.
fn vote_on_low_parent(signers: &[usize], signed_height: u64, timeout_height: u64) -> Option<Check> {
    let mut cluster = create_cluster();
    let (zero, kind) = (Hash::ZERO, StatementKind::Prepare);
    let parent = Header {
        epoch: 0,
        view: 0,
        height: 1,
        parent_hash: zero,
        payload_hash: zero,
        read_root: zero,
        read_count: 0,
        ledger: LedgerCommitment {
            size: 0,
            history_root: zero,
            state_root: zero,
            time_ms: 0,
            next_membership: None,
        },
    };
    let child = Header { view: 1, height: 2, parent_hash: parent.compute_hash(), ..parent };
    let statement = Header { height: signed_height, ..parent }.build_statement(cluster.chain_id, kind);
    let sign = |signer| cluster.sign_statement(signer, statement).signature;
    let (membership, signature) = (cluster.checker.get_membership(), sign(0));
    let votes = signers.iter().map(|&signer| (signer as _, sign(signer))).collect();
    let votes = membership.aggregate_votes(&statement.compute_digest(), votes).unwrap();
    let groups = vec![(Rank { view: 0, height: 2 }, votes.clone())];
    let justification = Justification {
        timeouts: Arc::new(TimeoutCertificate { epoch: 0, view: 0, groups }),
        parent: Some(Arc::new(Certificate { kind, header: parent, votes })),
    };
    for (header, justification) in [(parent, None), (child, Some(justification))] {
        let proposal = Proposal {
            header,
            signature,
            routing: VoteRouting::All,
            justification,
            payload: Payload::default(),
        };
        cluster.checker.observe_blocks(&Message::Proposal(Arc::new(proposal)));
    }
    let statement =
        TimeoutStatement { epoch: 0, view: 0, highest_rank: Rank { view: 0, height: timeout_height } };
    for voter in 0..3 {
        cluster.checker.observe_message(voter, &Message::Timeout(Timeout { statement, signature })).unwrap();
    }
    let vote = child.build_statement(cluster.chain_id, kind);
    send_vote(&mut cluster, vote)
}

#[test]
fn own_timeouts_justify_a_vote_only_on_a_certified_parent_of_their_rank() {
    assert_eq!(vote_on_low_parent(&[0, 1, 2], 1, 1), None);
    assert_eq!(vote_on_low_parent(&[0, 1, 2], 9, 1), Some(Check::Justification));
    assert_eq!(vote_on_low_parent(&[0, 1], 1, 1), Some(Check::Justification));
    assert_eq!(vote_on_low_parent(&[0, 1, 2], 1, 2), Some(Check::Justification));
}
