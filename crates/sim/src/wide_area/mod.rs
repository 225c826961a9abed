//! A wide-area schedule: steady load on unequal sites, and one change of the routes or of the voters, after which
//! most of the load must still commit.

mod plan;

use std::ops::Range;

use meridel_adversary::{
    Behavior,
    strategy::{Coalition, Strategy, build_strategy_interceptor},
};
use meridel_replica::VoteRouting;
use meridel_types::{Addresses, Item, MotionAction, testing::build_test_member};

use crate::{
    Cluster, LoadOptions, LoadReport, MILLISECOND_US, Violation, get_bank, trace::trace, violation::require,
};
pub(crate) use plan::MAX_DELAY_MS;
pub use plan::{Change, WideAreaPlan};

const CHANGE_S: u64 = 3;
const OBSERVATION_S: Range<u64> = 15..23;
const MIN_SHARE_PERCENT: u64 = 85;
/// A node takes this many motions at once.
const MOTIONS_PER_NODE: usize = 100;

impl WideAreaPlan {
    pub fn build_load_options(&self) -> LoadOptions {
        LoadOptions {
            voter_count: self.sites.len(),
            vote_routing: (!self.has_lanes).then_some(VoteRouting::Relays),
            link_mbit_s: None,
            processor_cost_percent: 25,
            batches_per_s: self.batches_per_s,
            transfer_count: self.transfer_count,
            duration_s: OBSERVATION_S.end,
            drain_s: 0,
            seed: self.seed,
            ..LoadOptions::default()
        }
    }

    pub fn build_cluster(&self) -> Cluster {
        let options = self.build_load_options();
        let mut config = options.build_config();
        config.settings.leader_term_ms = self.leader_term_ms;
        options.build_cluster_from(config)
    }

    /// Starts the nodes with the delays before the change, and registers the members.
    pub fn start_cluster(&self, cluster: &mut Cluster) -> Result<(), Violation> {
        trace!(cluster, "{self:?}");
        self.set_latencies(cluster, false);
        // Their banks send no load.
        self.faulty_nodes.iter().for_each(|&node| cluster.declare_faulty(node));
        cluster.start_and_warm_up()?;
        self.register_members(cluster)
    }

    /// Runs the load and the change on `cluster`, and checks the rate after the change.
    pub fn check_throughput(&self, cluster: &mut Cluster) -> Result<LoadReport, Violation> {
        let report = cluster.run_load(&self.build_load_options(), |cluster, second| {
            if second == CHANGE_S {
                self.apply_change(cluster);
            }
            Ok(())
        })?;
        trace!(cluster, "{report}");
        let seconds = &report.seconds[OBSERVATION_S.start as usize..];
        let rate = seconds.iter().map(|second| second.committed_count).sum::<u64>() / seconds.len() as u64;
        require!(
            100 * rate >= MIN_SHARE_PERCENT * self.batches_per_s,
            Throughput,
            "{rate} batches/s commit after {} view changes, expected {MIN_SHARE_PERCENT}% of the load of {self:?}",
            report.view_change_count
        );
        Ok(report)
    }

    fn set_latencies(&self, cluster: &mut Cluster, has_changed: bool) {
        cluster.set_latencies(|sender, recipient| {
            self.get_delay_ms(sender, recipient, has_changed) * MILLISECOND_US
        });
    }

    fn register_members(&self, cluster: &mut Cluster) -> Result<(), Violation> {
        let voter_count = self.sites.len();
        let offsets = Vec::from_iter(0..self.nodeless_member_count + self.offline_member_count);
        for chunk in offsets.chunks(MOTIONS_PER_NODE * voter_count) {
            for &offset in chunk {
                let secrets = cluster.get_secrets(voter_count + offset, 0);
                cluster.absent_banks.insert(secrets.bank);
                let member = match offset < self.nodeless_member_count {
                    true => secrets.build_member(Addresses::default()),
                    false => build_test_member(&secrets),
                };
                let motion = cluster.build_motion(MotionAction::Register { member: Box::new(member) });
                cluster.submit_item(offset % voter_count, Item::Motion(motion));
            }
            cluster.wait_for_responses()?;
        }
        Ok(())
    }

    pub fn apply_change(&self, cluster: &mut Cluster) {
        self.set_latencies(cluster, true);
        for &node in &self.faulty_nodes {
            match self.change {
                Change::Crash => cluster.crash_node(node),
                Change::Pause => cluster.pause_node(node),
                Change::WithheldVotes => cluster.set_behavior(node, Behavior::VoteWithholder),
                Change::LateVotes(delay_ms) => {
                    delay_messages(cluster, node, &["prepare_vote", "commit_vote"], delay_ms)
                }
                Change::LatePongs(delay_ms) => delay_messages(cluster, node, &["pong"], delay_ms),
                _ => {}
            }
        }
    }
}

fn delay_messages(cluster: &mut Cluster, node: usize, kinds: &[&str], delay_ms: u64) {
    let build_rule = |kind| serde_json::json!({"action": {"outgoing": {"kind": kind, "filter": {"delay": {"delay_ms": delay_ms}}}}});
    let strategy = serde_json::json!({
        "placement": {"voter_percent": 100, "first_offset": 0, "stride": 1, "excluded_percent": 0},
        "budget_mbit_s": 5,
        "rules": Vec::from_iter(kinds.iter().map(build_rule)),
    });
    let strategy: Strategy = serde_json::from_value(strategy).expect("`kinds` are kinds of messages");
    let coalition = Coalition { voters: vec![get_bank(node)], excluded: Vec::new() };
    let secrets = cluster.get_secrets(node, 0);
    cluster.set_interceptor(
        node,
        build_strategy_interceptor(&strategy, &coalition, &cluster.genesis, &secrets, 0),
    );
}
