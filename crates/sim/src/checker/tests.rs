//! Planted violations, each of which the checker must report.

use meridel_replica::{Message, Timeout, Vote};
use meridel_types::{
    BatchResult, Decision, Entry, EntryBody, ExecutedEntry, Item, Outcome, Rank, Statement, StatementKind,
    TimeoutStatement,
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
