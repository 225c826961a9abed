//! Draws the cluster, the faulty voters and the mix of faults for one schedule.

use std::{num::NonZero, ops::Range};

use meridel_adversary::{
    Behavior,
    strategy::{Coalition, Strategy, build_strategy_interceptor},
};
use meridel_replica::{Settings, VoteRouting};
use meridel_types::{RULES_VERSION, SignatureScheme, compute_default_fault_bound};
use rand::{RngExt, seq::SliceRandom};

use super::{
    ScheduleOptions,
    capacity::{draw_capacity, draw_slow_nodes},
    choose,
};
use crate::{
    Cluster, ClusterConfig, MILLISECOND_US, Mark, MessageGroup, NodeIndex, Random, RuleAction, get_bank,
    trace::trace,
};

const MAX_FLOOD_MBIT_S: NonZero<u16> = NonZero::new(2).unwrap();

/// The assumption that a schedule stays within.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FaultModel {
    /// At most f voters are faulty, dead or without their disk. Every promise holds.
    WithinFaultBound,
    /// Up to n - 2f - 1 liars and old disks, and any number of empty or damaged disks. Only safety is promised.
    ExcessLiars,
    /// Up to n - 2f - 1 lost disks and no liar. Progress needs a recovery order.
    ExcessDiskLoss,
}

pub struct Plan {
    pub fault_model: FaultModel,
    /// How many disks may be lost at the same time.
    pub disk_loss_limit: usize,
    /// Faulty nodes that stay down once they have crashed.
    pub dead_nodes: Vec<NodeIndex>,
    /// The bank indexes of the faulty members that never vote. They follow the correct spares.
    pub hostile_members: Range<usize>,
    pub step_count: usize,
    /// The step before which the twins split the cluster. All liars are twins then.
    pub split_step: Option<usize>,
    /// Large batches are costly to simulate, so few schedules have them.
    pub has_excess_load: bool,
    /// A reset of ledger time ends it: a node stops if it then finds damage in the duplicate window.
    pub allows_damaged_entries: bool,
    pub is_overload_checked: bool,
    pub max_step_delay_us: u64,
    pub max_fault_duration_us: u64,
    /// The share of steps that wait for a protocol step instead of a duration.
    pub trigger_probability: f64,
}

/// Most schedules are small, because they reach the same states at a fraction of the cost.
fn draw_voter_count(random: &mut Random, max_voter_count: usize) -> usize {
    let voter_count = match random.random_range(0..20_000) {
        0 => 151,
        1..20 => 31,
        20..100 => random.random_range(14..=30),
        100..1_200 => random.random_range(8..=13),
        _ => choose(random, &[4, 4, 4, 4, 5, 5, 5, 6, 7, 7]),
    };
    voter_count.min(max_voter_count)
}

fn draw_settings(random: &mut Random, is_large: bool) -> Settings {
    let defaults = Settings::default();
    if random.random_bool(0.15) {
        return defaults;
    }
    let routings = [None, Some(VoteRouting::Collector), Some(VoteRouting::Relays), Some(VoteRouting::All)];
    Settings {
        min_view_timeout_ms: choose(random, &[20, 50, defaults.min_view_timeout_ms]),
        leader_term_ms: choose(random, &[100, 500, defaults.leader_term_ms, defaults.leader_term_ms]),
        ping_interval_ms: choose(random, &[20, defaults.ping_interval_ms, defaults.ping_interval_ms]),
        vote_routing: choose(random, &routings[..if is_large { 3 } else { 4 }]),
        window: choose(random, &[None, None, Some(1), Some(2), Some(8)]),
        block_interval_us: choose(random, &[None, None, Some(0), Some(5_000)]),
        relay_count: choose(random, &[None, None, None, Some(1), Some(2), Some(3)]),
        target_block_bytes: choose(random, &[1, 600, 2_000, defaults.target_block_bytes]),
        snapshot_distance: choose(random, &[1, 1, 4, 100, defaults.snapshot_distance]),
        ..defaults
    }
}

fn count_correct_spares(fault_bound: u16) -> usize {
    2 + usize::from(fault_bound).min(6)
}

/// In one schedule of ten, gives each node its own sizes for blocks and for catch-up.
fn draw_node_settings(cluster: &mut Cluster) {
    if cluster.config.settings == Settings::default() || !cluster.random.random_bool(0.1) {
        return;
    }
    for node in &mut cluster.nodes {
        let drawn = draw_settings(&mut cluster.random, false);
        // The time for a backlog assumes the cluster's block size, so none is smaller.
        node.settings.target_block_bytes = node.settings.target_block_bytes.max(drawn.target_block_bytes);
        node.settings.snapshot_distance = drawn.snapshot_distance;
    }
}

pub fn draw_config(random: &mut Random, options: &ScheduleOptions) -> ClusterConfig {
    let drawn_count = draw_voter_count(random, options.max_voter_count);
    let voter_count = options.voter_count.unwrap_or(drawn_count);
    let max_fault_bound = (voter_count as u16 - 1) / 3;
    let fault_bounds = [max_fault_bound, compute_default_fault_bound(voter_count)];
    let fault_bound = choose(random, &fault_bounds);
    let uses_bls = random.random_bool(0.3) && options.allows_bls;
    let hostile_count = if random.random_bool(0.05) {
        (usize::from(fault_bound) + random.random_range(1..=2)).min(12)
    } else {
        0
    };
    ClusterConfig {
        signature_scheme: if uses_bls { SignatureScheme::Bls12381 } else { SignatureScheme::Ed25519 },
        spare_count: count_correct_spares(fault_bound) + hostile_count,
        settings: draw_settings(random, voter_count > 31),
        capacity: draw_capacity(random, voter_count),
        rules_version: if random.random_bool(0.1) { 1 } else { RULES_VERSION },
        max_latency_us: choose(random, &[100, 1_000, 1_000, 5_000, 20_000]),
        max_sync_latency_us: choose(random, &[0, 1_000, 3_000, 20_000]),
        max_poll_delay_us: choose(random, &[0, 0, 1_000]),
        uptime_us: choose(random, &[0, 0, 3 * 86_400_000 * MILLISECOND_US]),
        checkpoint_record_count: choose(random, &[1, 5, 20, 10_000]),
        is_encoding_checked: random.random_bool(0.1),
        is_traced: options.is_traced,
        ..ClusterConfig::new(voter_count, fault_bound)
    }
}

fn draw_behavior(random: &mut Random, voter_count: usize) -> Behavior {
    let behaviors = [
        Behavior::EquivocatingLeader,
        Behavior::ForkingLeader,
        Behavior::DoubleVoter,
        Behavior::FlagForger,
        Behavior::VoteWithholder,
        Behavior::SlowLeader { delay_ms: choose(random, &[10, 120, 1_000]) },
        Behavior::CensorBank(get_bank(random.random_range(0..voter_count))),
        Behavior::CensorProofs,
        Behavior::ProposalTamperer,
        Behavior::RelayDropper,
        Behavior::LyingServer,
        Behavior::SilentOnceFlagged,
        Behavior::ExtremeValues,
    ];
    let layer_count = choose(random, &[1, 1, 2, 3]);
    Behavior::Combined((0..layer_count).map(|_| choose(random, &behaviors)).collect())
}

/// Adds a twin, and lets each peer reach the original, the twin or both.
fn add_twin(cluster: &mut Cluster, node: NodeIndex) {
    let twin = cluster.add_twin(node);
    for peer in (0..cluster.config.voter_count).filter(|&peer| peer != node) {
        if let Some(unreachable) = choose(&mut cluster.random, &[Some(node), Some(twin), None]) {
            cluster.set_cut(unreachable, peer, true);
        }
    }
}

/// Makes a faulty node withhold some kinds of messages from some peers, also after healing.
fn add_omissions(cluster: &mut Cluster, node: NodeIndex) {
    let (random, bank_count) = (&mut cluster.random, cluster.config.get_bank_count());
    let (peer_probability, kind_probability) =
        (choose(random, &[0.3, 0.6, 1.0]), choose(random, &[0.2, 0.5]));
    let peers: Vec<_> = (0..bank_count).filter(|_| random.random_bool(peer_probability)).collect();
    let kinds: Vec<_> =
        MessageGroup::ALL.into_iter().filter(|_| random.random_bool(kind_probability)).collect();
    trace!(cluster, "node {node} withholds {kinds:?} from {peers:?}");
    cluster.add_rule(RuleAction::Drop, move |envelope| {
        envelope.sender == node
            && peers.contains(&envelope.recipient)
            && kinds.contains(&envelope.get_group())
    });
}

/// Makes `voters` and `members` a coalition that follows random rules, like those that the search starts from.
fn set_generated_strategy(cluster: &mut Cluster, voters: &[NodeIndex], members: Range<NodeIndex>) {
    let mut strategy = Strategy::generate(&mut cluster.random);
    // Larger floods take too long to simulate.
    strategy.budget_mbit_s = strategy.budget_mbit_s.min(MAX_FLOOD_MBIT_S);
    trace!(cluster, "nodes {voters:?} and {members:?} follow {strategy}");
    let coalition = Coalition {
        voters: voters.iter().copied().map(get_bank).collect(),
        excluded: members.clone().map(get_bank).collect(),
    };
    for node in voters.iter().copied().chain(members) {
        let (secrets, seed) = (cluster.get_secrets(node, 0), cluster.random.random());
        cluster.set_interceptor(
            node,
            build_strategy_interceptor(&strategy, &coalition, &cluster.genesis, &secrets, seed),
        );
    }
    cluster.checker.coverage.record(Mark::GeneratedStrategy);
}

impl Plan {
    /// Also makes nodes of `cluster` faulty.
    pub fn draw(cluster: &mut Cluster) -> Self {
        let (voter_count, fault_bound) =
            (cluster.config.voter_count, usize::from(cluster.config.fault_bound));
        let safety_limit = voter_count - 2 * fault_bound - 1;
        let hostile_members =
            voter_count + count_correct_spares(cluster.config.fault_bound)..cluster.config.get_bank_count();
        let random = &mut cluster.random;
        let (fault_model, faulty_count, limit) = match random.random_range(0..10) {
            0 => {
                let counts = [random.random_range(fault_bound..=safety_limit), safety_limit];
                (FaultModel::ExcessLiars, choose(random, &counts), safety_limit)
            }
            1 | 2 if safety_limit > fault_bound => (FaultModel::ExcessDiskLoss, 0, safety_limit),
            _ => (FaultModel::WithinFaultBound, random.random_range(0..=fault_bound), fault_bound),
        };
        let is_split =
            fault_model == FaultModel::ExcessLiars && faulty_count == safety_limit && random.random_bool(0.3);
        let mut plan = Self {
            fault_model,
            disk_loss_limit: limit - faulty_count,
            dead_nodes: Vec::new(),
            allows_damaged_entries: fault_model == FaultModel::WithinFaultBound,
            hostile_members,
            step_count: if random.random_bool(0.02) { 200 } else { random.random_range(5..30) },
            split_step: is_split.then(|| random.random_range(0..3)),
            has_excess_load: random.random_bool(0.05),
            is_overload_checked: random.random_bool(0.15),
            max_step_delay_us: choose(random, &[2, 10, 40, 150]) * MILLISECOND_US,
            max_fault_duration_us: choose(random, &[30, 200, 200, 1_000]) * MILLISECOND_US,
            trigger_probability: choose(random, &[0.0, 0.3, 0.7]),
        };
        let mut nodes: Vec<_> = (0..voter_count).collect();
        nodes.shuffle(random);
        let faulty_nodes = &nodes[..faulty_count];
        if is_split {
            faulty_nodes.iter().for_each(|&node| _ = cluster.add_twin(node));
            plan.set_member_behavior(cluster);
        } else if faulty_count > 0 && cluster.random.random_bool(0.2) {
            set_generated_strategy(cluster, faulty_nodes, plan.hostile_members.clone());
        } else {
            faulty_nodes.iter().for_each(|&node| plan.make_faulty(cluster, node));
            plan.set_member_behavior(cluster);
        }
        draw_node_settings(cluster);
        draw_slow_nodes(cluster);
        let coverage = &mut cluster.checker.coverage;
        coverage.record_if(faulty_count > fault_bound, Mark::MoreLiarsThanFaultBound);
        coverage.record_if(voter_count >= 31, Mark::AtLeast31Voters);
        coverage.record_if(voter_count >= 151, Mark::AtLeast151Voters);
        plan
    }

    /// The hostile members share one behavior, so that their claims agree.
    fn set_member_behavior(&self, cluster: &mut Cluster) {
        let drawn = draw_behavior(&mut cluster.random, cluster.config.voter_count);
        let behavior = choose(&mut cluster.random, &[Behavior::LyingServer, drawn]);
        self.hostile_members.clone().for_each(|node| cluster.set_behavior(node, behavior.clone()));
    }

    fn make_faulty(&mut self, cluster: &mut Cluster, node: NodeIndex) {
        if cluster.random.random_bool(0.4) {
            add_omissions(cluster, node);
        }
        match cluster.random.random_range(0..9) {
            0 => {
                cluster.declare_faulty(node);
                self.dead_nodes.push(node);
            }
            1 | 2 => add_twin(cluster, node),
            3 => {
                cluster.declare_faulty(node);
                add_omissions(cluster, node);
            }
            _ => {
                let behavior = draw_behavior(&mut cluster.random, cluster.config.voter_count);
                cluster.set_behavior(node, behavior);
            }
        }
    }
}
