//! The faults that a tail run injects.

use std::collections::BTreeSet;

use meridel_adversary::Behavior;
use meridel_replica::Message;
use meridel_types::{
    Accusation, Item, MotionAction,
    api::{NodeStatus, Request},
};
use rand::{
    SeedableRng,
    seq::{IndexedRandom, SliceRandom},
};

use super::TailOptions;
use crate::{Cluster, NodeIndex, Random, Retry, RuleAction, RuleId, Violation};

const STORM_WAVE_COUNT: usize = 4;
const STATUS_INTERVAL_MS: u64 = 5;
/// The default of a real node's `link_timeout_ms`.
const LINK_TIMEOUT_MS: u64 = 1_500;

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum TailFault {
    None,
    FreezeLeader,
    KillLeader,
    /// f random followers freeze, and their connections stay open.
    FreezeRandom,
    /// The first f followers freeze. Without lanes they include the first relays.
    FreezeFirst,
    /// The first f followers crash.
    KillFirst,
    /// The leader's site loses all traffic with the others, and its connections stay open.
    CutLeaderSite,
    CutOtherSite,
    /// Two halves lose all traffic with each other for --outage-ms, and close their connections as real nodes do.
    Partition,
    /// A site without the leader loses its power, and starts again after --outage-ms.
    RestartSite,
    /// The leader's term ends.
    Handover,
    /// A motion registers a bank, which closes the epoch and keeps the voters.
    Epoch,
    /// A proof against a follower.
    Exclusion,
    /// Four waves, each with proofs against the leader and one follower.
    StormProofs,
    /// Four waves, each with a proof against the leader.
    StormMixed,
    /// As storm-proofs, with seven accused voters that fall silent.
    StormSilent,
    /// The rules of --strategy, without excluded members.
    Strategy,
}

pub(super) struct FaultInjector<'a> {
    options: &'a TailOptions,
    random: Random,
    /// The clients of these nodes need the failover of the real client, so their batches are not measured.
    unreachable: BTreeSet<NodeIndex>,
    accused: BTreeSet<NodeIndex>,
    /// The leaders that a storm has stopped from proposing.
    stopped_leaders: Vec<NodeIndex>,
    /// Up to f voters, spread over the indexes, that do not lead when the fault starts.
    followers: Vec<NodeIndex>,
    /// Holds the messages of a partition until its connections close.
    partition_rule: Option<RuleId>,
    /// What was done, and when.
    notes: Vec<(u64, String)>,
}

impl<'a> FaultInjector<'a> {
    pub fn new(options: &'a TailOptions, seed: u64) -> Self {
        let (unreachable, accused, stopped_leaders, followers, notes) = Default::default();
        let random = Random::seed_from_u64(seed);
        Self {
            options,
            random,
            unreachable,
            accused,
            stopped_leaders,
            followers,
            partition_rule: None,
            notes,
        }
    }

    pub fn is_reachable(&self, node: NodeIndex) -> bool {
        !self.unreachable.contains(&node)
    }

    pub fn is_accused(&self, node: NodeIndex) -> bool {
        self.accused.contains(&node)
    }

    pub fn get_notes(&self) -> &[(u64, String)] {
        &self.notes
    }

    /// Runs in each millisecond from the start of the fault.
    pub fn advance(&mut self, cluster: &mut Cluster, elapsed_ms: u64) -> Result<(), Violation> {
        use TailFault::{StormMixed, StormProofs, StormSilent};
        if elapsed_ms == 0 {
            self.start_fault(cluster)?;
        }
        match self.options.fault {
            TailFault::Partition => self.advance_partition(cluster, elapsed_ms),
            TailFault::RestartSite if elapsed_ms == self.options.outage_ms => {
                self.unreachable.iter().try_for_each(|node| cluster.start_node(*node))?
            }
            _ => {}
        }
        if matches!(self.options.fault, StormProofs | StormMixed | StormSilent)
            && elapsed_ms.is_multiple_of(STATUS_INTERVAL_MS)
            && self.stopped_leaders.len() < STORM_WAVE_COUNT
        {
            self.try_storm_wave(cluster);
        }
        Ok(())
    }

    /// Returns the status of the most advanced correct voter, and the node that it follows.
    fn find_newest_status(&self, cluster: &Cluster) -> (NodeStatus, NodeIndex) {
        let nodes = (0..cluster.config.voter_count)
            .filter(|node| !self.stopped_leaders.contains(node) && !cluster.is_faulty(*node));
        let status = nodes
            .filter_map(|node| cluster.find_status(node))
            .max_by_key(|status| (status.epoch, status.view, status.uncommitted_batch_count))
            .expect("a correct voter is running");
        let leader = cluster.checker.find_bank_index(status.leader).expect("the leader is a member");
        (status, leader)
    }

    fn start_fault(&mut self, cluster: &mut Cluster) -> Result<(), Violation> {
        let ((_, leader), voter_count) = (self.find_newest_status(cluster), cluster.config.voter_count);
        let fault_bound = usize::from(cluster.config.fault_bound);
        let stride = (voter_count - 1) / fault_bound;
        self.followers = Vec::from_iter(
            (0..fault_bound).map(|index| (leader + voter_count - 2 - stride * index) % voter_count),
        );
        match self.options.fault {
            TailFault::FreezeLeader => {
                cluster.pause_node(leader);
                self.unreachable.insert(leader);
            }
            TailFault::KillLeader => {
                cluster.crash_node(leader);
                self.unreachable.insert(leader);
            }
            TailFault::FreezeRandom | TailFault::FreezeFirst | TailFault::KillFirst => {
                let mut nodes = Vec::from_iter((0..voter_count).filter(|node| *node != leader));
                if self.options.fault == TailFault::FreezeRandom {
                    nodes.shuffle(&mut self.random);
                }
                for &node in &nodes[..fault_bound] {
                    match self.options.fault {
                        TailFault::KillFirst => cluster.crash_node(node),
                        _ => cluster.pause_node(node),
                    }
                    self.unreachable.insert(node);
                }
            }
            TailFault::CutLeaderSite => self.cut_site(cluster, leader),
            TailFault::CutOtherSite => self.cut_site(cluster, leader + 2),
            TailFault::RestartSite => {
                let site_count = self.options.load.site_count;
                self.unreachable.extend(((leader + 2) % site_count..voter_count).step_by(site_count));
                self.unreachable.iter().for_each(|node| cluster.crash_node(*node));
            }
            TailFault::Epoch => {
                let member = cluster.build_member(voter_count);
                let motion = cluster.build_motion(MotionAction::Register { member });
                cluster.submit_item(self.followers[0], Item::Motion(motion));
            }
            TailFault::Exclusion => self.raise_flag(cluster, self.followers[0]),
            TailFault::Strategy => {
                let mut strategy = self.options.strategy.clone().expect("the fault needs options.strategy");
                strategy.placement.excluded_percent = 0;
                let nodes = cluster.set_strategy(&strategy)?;
                self.notes.push((cluster.now_us, format!("nodes {nodes:?} follow the strategy")));
                self.unreachable.extend(nodes);
            }
            _ => {}
        }
        Ok(())
    }

    fn advance_partition(&mut self, cluster: &mut Cluster, elapsed_ms: u64) {
        let (side_count, outage_ms) = (cluster.config.voter_count / 2, self.options.outage_ms);
        let side = || Vec::from_iter(0..side_count);
        if elapsed_ms == 0 {
            self.partition_rule = Some(cluster.add_rule(RuleAction::Hold, move |envelope| {
                (envelope.sender < side_count) != (envelope.recipient < side_count)
            }));
        }
        if elapsed_ms == outage_ms {
            match self.partition_rule.take() {
                Some(rule) => cluster.remove_rule(rule),
                None => cluster.set_partition(&side(), false),
            }
        } else if let Some(rule) = self.partition_rule.take_if(|_| elapsed_ms == LINK_TIMEOUT_MS) {
            cluster.take_rule(rule);
            cluster.set_partition(&side(), true);
        }
    }

    /// Cuts off the site of `node`.
    fn cut_site(&mut self, cluster: &mut Cluster, node: NodeIndex) {
        let site_count = self.options.load.site_count;
        let is_inside = move |other: NodeIndex| other % site_count == node % site_count;
        self.unreachable.extend((0..cluster.config.voter_count).filter(|other| is_inside(*other)));
        cluster.add_rule(RuleAction::Drop, move |envelope| {
            is_inside(envelope.sender) != is_inside(envelope.recipient)
        });
    }

    fn raise_flag(&mut self, cluster: &mut Cluster, accused: NodeIndex) {
        self.accused.insert(accused);
        if self.options.fault == TailFault::StormSilent {
            cluster.set_behavior(accused, Behavior::SilentOnceFlagged);
            self.unreachable.insert(accused);
        }
        let accusation = Accusation::from(&cluster.build_proof(accused));
        let nodes = Vec::from_iter((0..cluster.config.voter_count).filter(|node| !self.is_accused(*node)));
        let node = *nodes.choose(&mut self.random).expect("a voter is not accused");
        cluster.send_request(node, Request::RaiseFlag(Box::new(accusation)), Retry::Never);
    }

    /// Follows the lab's storm drills, without their false flags, which change nothing.
    fn try_storm_wave(&mut self, cluster: &mut Cluster) {
        let (NodeStatus { epoch, view, uncommitted_batch_count, .. }, leader) =
            self.find_newest_status(cluster);
        if self.stopped_leaders.contains(&leader) || uncommitted_batch_count < self.options.in_flight_count {
            return;
        }
        cluster.add_rule(RuleAction::Drop, move |envelope| {
            envelope.sender == leader && matches!(envelope.message, Message::Cut(_) | Message::Proposal(_))
        });
        self.stopped_leaders.push(leader);
        let proof_count = match self.options.fault {
            TailFault::StormMixed => 1,
            TailFault::StormSilent if self.stopped_leaders.len() == STORM_WAVE_COUNT => 1,
            _ => 2,
        };
        let followers = self.followers.iter().copied().filter(|node| *node != leader);
        let candidates = [leader].into_iter().chain(followers).filter(|node| !self.is_accused(*node));
        let targets = Vec::from_iter(candidates.take(proof_count));
        targets.iter().for_each(|node| self.raise_flag(cluster, *node));
        let text = format!(
            "e{epoch} v{view} WAVE: node {leader} leads, {uncommitted_batch_count} in flight, flags against {targets:?}"
        );
        self.notes.push((cluster.now_us, text));
    }
}
