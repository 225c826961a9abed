//! The root of a detached node moves to newer commits, and crosses a restart, an epoch and a liar.

use std::sync::Arc;

use meridel_replica::{Message, NewerCommit, Settings};
use meridel_sim::{Cluster, ClusterConfig, MILLISECOND_US, NodeIndex, RuleAction, RuleId, Violation};
use meridel_types::{Hash, api::NodePhase};

use crate::support::*;

/// A node that is detached, and whose entry requests a rule holds.
struct Scenario {
    cluster: Cluster,
    node: NodeIndex,
    leader: NodeIndex,
    request_rule: RuleId,
}

fn hold_entry_requests(cluster: &mut Cluster) -> RuleId {
    cluster.add_rule(RuleAction::Hold, |envelope| matches!(envelope.message, Message::EntryRequest(_)))
}

impl Scenario {
    /// A page has one entry, so the node lacks one more below its root, and the ledger then grows by four.
    fn start(seed: u64) -> Result<Self, Violation> {
        let config = build_config(7, 1);
        let settings = Settings { target_block_bytes: 1, ..config.settings };
        let mut cluster = Cluster::new(ClusterConfig { settings, ..config }, seed);
        for node in (0..7).filter(|_| seed % 2 == 1) {
            cluster.enable_execution_jobs(node, 0, 2 * MILLISECOND_US);
        }
        cluster.start_and_settle()?;
        let (leader, node) = (cluster.get_leader(), cluster.list_followers()[0]);
        let partition = cluster.isolate_nodes(&[node]);
        (0..2).try_for_each(|index| cluster.commit_batch(leader, &format!("missed-{index}")).map(drop))?;
        let request_rule = hold_entry_requests(&mut cluster);
        cluster.remove_rule(partition);
        cluster.wait_until("the node is detached", |cluster| {
            cluster.get_status(node).phase == NodePhase::CatchingUp
        })?;
        (0..4).try_for_each(|index| cluster.commit_batch(leader, &format!("later-{index}")).map(drop))?;
        Ok(Self { cluster, node, leader, request_rule })
    }

    /// Lets the held requests through, and holds the next ones.
    fn move_root(&mut self) -> TestResult {
        self.cluster.remove_rule(self.request_rule);
        self.request_rule = hold_entry_requests(&mut self.cluster);
        let node = self.node;
        self.cluster.wait_until("the root has moved", |cluster| cluster.get_counter(node, "moved_roots") > 0)
    }

    fn finish(mut self) -> TestResult {
        self.cluster.remove_rule(self.request_rule);
        self.cluster.settle()?;
        self.cluster.commit_batch(self.node, "last").map(drop)
    }
}

#[test]
fn a_restart_replays_a_moved_root() -> TestResult {
    for seed in 1..=4 {
        let mut scenario = Scenario::start(seed)?;
        scenario.move_root()?;
        let (cluster, node) = (&mut scenario.cluster, scenario.node);
        cluster.run_for(10 * MILLISECOND_US)?;
        let missing_count = cluster.get_status(node).missing_entry_count;
        // The crash drops unsynced records, so the log is put back whole.
        let records = cluster.edit_log(node, |records| records.clone());
        cluster.crash_node(node);
        cluster.edit_log(node, |kept| *kept = records);
        cluster.start_node(node)?;
        assert_eq!((missing_count, cluster.get_status(node).missing_entry_count), (4, 4), "seed {seed}");
        scenario.finish()?;
    }
    Ok(())
}

#[test]
fn a_root_moves_only_to_the_end_of_its_epoch() -> TestResult {
    for seed in 1..=4 {
        let mut scenario = Scenario::start(seed)?;
        let (cluster, leader) = (&mut scenario.cluster, scenario.leader);
        let offender = cluster.list_followers()[1];
        cluster.submit_proof(leader, offender);
        cluster.wait_until("the epoch has ended", |cluster| cluster.get_status(leader).epoch == 1)?;
        cluster.commit_batch(leader, "next epoch")?;
        scenario.move_root()?;
        assert_eq!(scenario.cluster.get_status(scenario.node).epoch, 0);
        scenario.finish()?;
    }
    Ok(())
}

#[test]
fn a_root_does_not_move_to_a_commit_with_a_false_proof_or_certificate() -> TestResult {
    let falsifications: [fn(&mut NewerCommit); 2] = [
        |commit| commit.consistency_proof[0] = Hash::ZERO,
        |commit| Arc::make_mut(&mut commit.certificate).header.ledger.state_root = Hash::ZERO,
    ];
    for falsify in falsifications {
        let mut scenario = Scenario::start(1)?;
        let (cluster, node) = (&mut scenario.cluster, scenario.node);
        let rule = cluster
            .add_rule(RuleAction::Hold, |envelope| matches!(envelope.message, Message::EntryResponse(_)));
        cluster.remove_rule(scenario.request_rule);
        scenario.request_rule = hold_entry_requests(cluster);
        cluster.run_for(20 * MILLISECOND_US)?;
        let mut envelope = cluster.take_rule(rule).pop().expect("a server has responded");
        let Message::EntryResponse(range) = &mut envelope.message else { unreachable!() };
        falsify(Arc::make_mut(range).newer_commit.as_mut().expect("the ledger has grown"));
        cluster.declare_faulty(envelope.sender);
        cluster.inject_message(envelope);
        cluster.run_for(MILLISECOND_US)?;
        let counts = ["moved_roots", "peers_muted"].map(|name| cluster.get_counter(node, name));
        assert_eq!(counts, [0, 1], "the node trusts a false commit");
        scenario.finish()?;
    }
    Ok(())
}
