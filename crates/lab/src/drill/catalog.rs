//! The names of the drills, the cluster that each needs, and its script.

use std::time::Duration;

use anyhow::Result;
use meridel_types::compute_default_fault_bound;

use self::DrillName::*;
use super::{
    Drill, DrillOptions, churn, flaky_links,
    floor::{self, Resolution},
    liars, limited_links, outages, slow_nodes,
    storm::{self, Variant},
    strategy, wide_area,
};
use crate::{
    cluster::{ClusterOptions, ClusterPlan},
    scenario::Action,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum, serde::Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum DrillName {
    /// The leader is killed.
    KillLeader,
    /// The leader is frozen with SIGSTOP.
    FreezeLeader,
    /// Five sites. A follower is frozen with SIGSTOP, and catches up while the load lasts.
    PausedVoter,
    /// Five sites. A follower's host runs it a third of the time, and its bank is compared with the others.
    SlowNode,
    /// The same, with a follower that gets its messages 200 ms late.
    LaggingNode,
    /// f followers are killed.
    KillVoters,
    /// The leader and the next f - 1 leaders are killed at once.
    KillLeaders,
    /// Every node is killed and restarted.
    KillAll,
    /// With f + 1 voters down nothing commits, until one returns.
    LoseQuorum,
    /// The leader restarts from an old copy of its disk.
    OldDisk,
    /// The leader restarts with an empty disk.
    EmptyDisk,
    /// A minority is cut off, then the network splits in halves, then it heals.
    Partition,
    /// f voters return from a partition far behind, beside lying servers, and the quorum needs one.
    LaggingQuorum,
    /// Each node in turn is stopped and started.
    RollingRestart,
    /// f + 1 true flags within two seconds, across leader changes, with batches in flight.
    StormProofs,
    /// The storm with true, forged and replayed flags.
    StormMixed,
    /// The storm with f liars that go silent once flagged.
    StormSilent,
    /// Replays and forgers raise false flags for ten minutes, at 3f + 1 voters.
    FlakyLinks,
    /// Five sites and 100 Mbit/s for each node: every batch settles, and every leader serves its term.
    LimitedLinks,
    /// Five sites and 10 Mbit/s for each node: commits go on, and the excess is refused.
    SaturatedLinks,
    /// Five sites and 100 Mbit/s for each node, until the leader's site drops to a fifth of that.
    SlowSite,
    /// f voters are a round trip of 200 ms away, and one of the others is killed.
    RemoteMinority,
    /// Five sites, whose round trip rises from 30 to 150 ms.
    LongerRoute,
    /// Exclusions until the halt, a restart of every node, and a motion that admits a new bank.
    FloorAdmit,
    /// The same, with a motion that readmits the refused bank.
    FloorReadmit,
    /// One of 151 voters misses 100 epochs, and catches up although it is lied to.
    Churn,
    /// The leader is flagged, and orders no proof.
    AccusedLeader,
    /// A follower is flagged, and the leader orders no proof.
    CensoredProof,
    /// The leader orders no batch of one bank.
    CensoringLeader,
    /// The leader delays its messages by less than the view timeout.
    SlowLeader,
    /// The leader proposes two chains.
    EquivocatingLeader,
    /// New leaders try to undo certified blocks.
    ForkingLeader,
    /// f voters sign conflicting votes.
    DoubleVoter,
    /// f voters accuse the others without proof.
    FlagForger,
    /// f voters answer pings but never vote.
    VoteWithholder,
    /// f voters vote, but relay no block.
    RelayDropper,
    /// Nodes falsify reads, receipts and catch-up.
    LyingServer,
    /// f voters send signed messages with extreme values.
    ExtremeValues,
    /// A coalition follows the rules of --strategy, while the honest banks send their load.
    Strategy,
}

impl DrillName {
    pub fn get_default_duration(self) -> Duration {
        Duration::from_secs(match self {
            FlakyLinks => 600,
            LimitedLinks | Strategy => 90,
            SaturatedLinks | SlowSite | RemoteMinority | LongerRoute => 20,
            PausedVoter => 2,
            SlowNode | LaggingNode => 20,
            _ => 5,
        })
    }

    pub fn set_default_links(self, cluster: &mut ClusterOptions) {
        if self == RemoteMinority && !cluster.has_sites() {
            let voter_count = cluster.voters.unwrap_or(31);
            let remote_count =
                usize::from(cluster.fault_bound.unwrap_or(compute_default_fault_bound(voter_count)));
            cluster.site_sizes = vec![voter_count.saturating_sub(remote_count), remote_count];
            cluster.site_round_trip_ms = Some(200);
        }
        if matches!(self, PausedVoter | SlowNode | LaggingNode | LongerRoute) && !cluster.has_sites() {
            cluster.sites = Some(5);
        }
        if matches!(self, LimitedLinks | SaturatedLinks | SlowSite) {
            cluster.sites = cluster.sites.or((!cluster.has_sites()).then_some(5));
            cluster.link_mbit_s.get_or_insert(if self == SaturatedLinks { 10.0 } else { 100.0 });
        }
    }

    pub fn plan_cluster(self, options: &DrillOptions) -> ClusterPlan {
        let mut plan = ClusterPlan::new(options.new_cluster.clone());
        let cluster = &mut plan.options;
        let voter_count = *cluster.voters.get_or_insert(if self == Churn { 151 } else { 31 });
        cluster.fault_bound.get_or_insert(match self {
            FlakyLinks => (voter_count.saturating_sub(1) / 3) as u16,
            _ => compute_default_fault_bound(voter_count),
        });
        if matches!(self, StormProofs | StormMixed | StormSilent) && !cluster.has_sites() {
            cluster.sites = Some(voter_count.clamp(1, u16::MAX.into()) as u16);
            cluster.site_round_trip_ms = Some(2 * options.link_delay_ms);
        }
        if self == Churn {
            cluster.spare_keys.get_or_insert(options.epochs.div_ceil(2 * (voter_count.max(2) - 1)) + 1);
        }
        if matches!(self, AccusedLeader | CensoredProof | CensoringLeader | SlowLeader | ForkingLeader) {
            // The end of its term must not be what replaces the leader.
            cluster.settings.insert(0, ("leader_term_ms".into(), 3_600_000.into()));
        }
        if self == RelayDropper {
            // Small clusters have lanes, and no relays, by default.
            cluster.settings.insert(0, ("vote_routing".into(), "relays".into()));
        }
        plan.has_candidate = self == FloorAdmit;
        // In the churn, only the nodes that get faults are restarted behind a proxy.
        plan.has_link_proxies = !matches!(
            self,
            KillLeader
                | FreezeLeader
                | KillVoters
                | KillLeaders
                | KillAll
                | LoseQuorum
                | OldDisk
                | EmptyDisk
                | RollingRestart
                | LimitedLinks
                | SaturatedLinks
                | SlowSite
                | FloorAdmit
                | FloorReadmit
                | Churn
        );
        plan
    }

    pub fn run_script(self, drill: &Drill<'_>) -> Result<()> {
        match self {
            KillLeader => outages::fail_leader(drill, Action::Kill, 100.0),
            FreezeLeader => outages::fail_leader(drill, Action::Pause, 300.0),
            PausedVoter => slow_nodes::pause_voter(drill),
            SlowNode => slow_nodes::stall_node(drill),
            LaggingNode => slow_nodes::delay_node(drill),
            KillVoters => outages::kill_followers(drill),
            KillLeaders => outages::kill_leaders(drill),
            KillAll => outages::kill_all(drill),
            LoseQuorum => outages::lose_quorum(drill),
            OldDisk => outages::replace_disk(drill, Action::RestartOldDisk),
            EmptyDisk => outages::replace_disk(drill, Action::RestartEmptyDisk),
            Partition => outages::partition_network(drill),
            LaggingQuorum => liars::require_lagging_voters(drill),
            RollingRestart => outages::restart_in_turn(drill),
            StormProofs => storm::run_storm(drill, Variant::Proofs),
            StormMixed => storm::run_storm(drill, Variant::Mixed),
            StormSilent => storm::run_storm(drill, Variant::Silent),
            FlakyLinks => flaky_links::replay_messages(drill),
            LimitedLinks => limited_links::carry_load(drill),
            SaturatedLinks => limited_links::refuse_excess(drill),
            SlowSite => limited_links::slow_down_site(drill),
            RemoteMinority => wide_area::kill_near_voter(drill),
            LongerRoute => wide_area::lengthen_routes(drill),
            FloorAdmit => floor::halt_and_resume(drill, Resolution::Admit),
            FloorReadmit => floor::halt_and_resume(drill, Resolution::Readmit),
            Churn => churn::miss_epochs(drill),
            AccusedLeader => liars::censor_proof(drill, true),
            CensoredProof => liars::censor_proof(drill, false),
            CensoringLeader => liars::censor_bank(drill),
            SlowLeader => liars::replace_bad_leader(drill, "slow-leader"),
            EquivocatingLeader => liars::propose_twice(drill),
            ForkingLeader => liars::fork_chain(drill),
            DoubleVoter => liars::vote_twice(drill),
            FlagForger => liars::forge_flags(drill),
            VoteWithholder => liars::withhold_votes(drill),
            RelayDropper => liars::drop_relayed_blocks(drill),
            LyingServer => liars::serve_lies(drill),
            ExtremeValues => liars::send_extreme_values(drill),
            Strategy => strategy::follow_strategy(drill),
        }
    }
}
