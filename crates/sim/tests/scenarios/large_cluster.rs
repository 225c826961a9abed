//! The routing of large clusters, which `VoteRouting::Relays` selects at any size.

use std::{cell::Cell, rc::Rc};

use meridel_replica::{Message, VoteRouting};
use meridel_sim::{Cluster, ClusterConfig, Envelope, RuleAction, Violation};
use meridel_types::SignatureScheme;

use crate::support::*;

const VOTER_COUNT: usize = 25;
const FAULT_BOUND: u16 = 6;

fn start_relayed_cluster(signature_scheme: SignatureScheme) -> Result<Cluster, Violation> {
    let mut config = ClusterConfig { signature_scheme, ..ClusterConfig::new(VOTER_COUNT, FAULT_BOUND) };
    config.settings.vote_routing = Some(VoteRouting::Relays);
    let mut cluster = Cluster::new(config, 1);
    cluster.start_and_settle()?;
    Ok(cluster)
}

fn count_messages(cluster: &mut Cluster, predicate: impl Fn(&Envelope) -> bool + 'static) -> Rc<Cell<usize>> {
    let count = Rc::new(Cell::new(0));
    let counter = Rc::clone(&count);
    cluster.add_rule(RuleAction::Drop, move |envelope| {
        counter.set(counter.get() + usize::from(predicate(envelope)));
        false
    });
    count
}

#[test]
fn the_leader_receives_fewer_votes_than_one_quorum_for_two_certificates() -> TestResult {
    for scheme in [SignatureScheme::Ed25519, SignatureScheme::Bls12381] {
        let mut cluster = start_relayed_cluster(scheme)?;
        let leader = cluster.get_leader();
        let count = count_messages(&mut cluster, move |envelope| {
            envelope.recipient == leader && matches!(envelope.message, Message::Vote(_))
        });
        cluster.commit_batch(12, "batch")?;
        assert!((1..VOTER_COUNT - usize::from(FAULT_BOUND)).contains(&count.get()), "{}", count.get());
    }
    Ok(())
}

#[test]
fn votes_reach_the_same_leader_although_every_aggregate_is_lost() -> TestResult {
    let mut cluster = start_relayed_cluster(SignatureScheme::Ed25519)?;
    let leader = cluster.get_leader();
    cluster.add_rule(RuleAction::Drop, |envelope| matches!(envelope.message, Message::Aggregate(_)));
    cluster.commit_batch(12, "batch")?;
    assert_eq!(cluster.get_leader(), leader);
    Ok(())
}

#[test]
fn a_relay_that_drops_forwarded_batches_causes_no_complaint() -> TestResult {
    let mut cluster = start_relayed_cluster(SignatureScheme::Ed25519)?;
    let leader = cluster.get_leader();
    cluster.add_rule(RuleAction::Drop, move |envelope| {
        envelope.recipient != leader && matches!(envelope.message, Message::Forward { .. })
    });
    let count =
        count_messages(&mut cluster, |envelope| matches!(envelope.message, Message::Complaint { .. }));
    cluster.commit_batch(20, "batch")?;
    assert_eq!((cluster.get_status(20).counters["failed_forward_relays"], count.get()), (1, 0));
    Ok(())
}

#[test]
fn a_restart_costs_a_number_of_messages_that_is_linear_in_the_voters() -> TestResult {
    let mut cluster = start_relayed_cluster(SignatureScheme::Ed25519)?;
    let view = cluster.get_status(0).view;
    let count = count_messages(&mut cluster, |envelope| {
        use Message::{Complaint, HandoverRequest, Timeout, ViewOpener};
        matches!(envelope.message, Complaint { .. } | HandoverRequest { .. } | Timeout(_) | ViewOpener(_))
    });
    cluster.crash_node(20);
    cluster.start_node(20)?;
    cluster.settle()?;
    assert_eq!(cluster.get_status(20).view, view + 2);
    assert!(count.get() < 10 * VOTER_COUNT, "{}", count.get());
    Ok(())
}

#[test]
fn a_relay_whose_group_is_a_quorum_passes_on_the_votes() -> TestResult {
    let mut config = ClusterConfig::new(7, 2);
    (config.settings.vote_routing, config.settings.relay_count) = (Some(VoteRouting::Relays), Some(1));
    let mut cluster = Cluster::new(config, 1);
    cluster.start_and_settle()?;
    let count = count_messages(&mut cluster, |envelope| matches!(envelope.message, Message::PullRequest(_)));
    for index in 0..5 {
        cluster.commit_batch(index, "batch")?;
    }
    assert_eq!(count.get(), 0, "a voter has pulled a block");
    Ok(())
}
