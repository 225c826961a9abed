//! Pauses of hosts and stalls of links, which last for the whole of a tail run.

use std::collections::BTreeMap;

use rand::{RngExt, SeedableRng};

use crate::{Cluster, NodeIndex, Random, RuleAction, RuleId, Violation};

const MINUTE_MS: f64 = 60_000.0;
const MAX_PAUSE_MS: f64 = 1_000.0;
/// The least retransmission timeout of TCP on Linux.
const LINK_STALL_MS: u64 = 200;

#[derive(Clone, Debug, clap::Args)]
pub struct NoiseOptions {
    /// The mean number of pauses of each node in a minute. Their lengths have a Pareto distribution, up to 1 s.
    #[arg(long, default_value_t = Self::default().pauses_per_minute)]
    pub pauses_per_minute: f64,
    /// The indexes of the nodes that pause, whose own banks are then left out [default: all]
    #[arg(long, value_delimiter = ',')]
    pub pausing_nodes: Vec<NodeIndex>,
    #[arg(long, default_value_t = Self::default().min_pause_ms)]
    pub min_pause_ms: f64,
    #[arg(long, default_value_t = Self::default().pause_exponent)]
    pub pause_exponent: f64,
    /// The mean number of times in a minute that each directed link holds its messages for 200 ms.
    #[arg(long, default_value_t = Self::default().link_stalls_per_minute)]
    pub link_stalls_per_minute: f64,
}

impl Default for NoiseOptions {
    fn default() -> Self {
        Self {
            pauses_per_minute: 0.0,
            pausing_nodes: Vec::new(),
            min_pause_ms: 3.0,
            pause_exponent: 1.5,
            link_stalls_per_minute: 0.0,
        }
    }
}

pub(super) struct Noise {
    options: NoiseOptions,
    random: Random,
    /// When each paused node resumes.
    pause_ends_ms: BTreeMap<NodeIndex, u64>,
    /// The rules that hold messages, by the time at which they end.
    link_stalls: BTreeMap<u64, RuleId>,
}

impl Noise {
    pub fn new(options: NoiseOptions, seed: u64) -> Self {
        let (pause_ends_ms, link_stalls) = Default::default();
        Self { options, random: Random::seed_from_u64(seed), pause_ends_ms, link_stalls }
    }

    /// Runs in each millisecond. Only the nodes that `can_pause` accepts are paused and resumed.
    pub fn advance(
        &mut self,
        cluster: &mut Cluster,
        time_ms: u64,
        can_pause: impl Fn(NodeIndex) -> bool,
    ) -> Result<(), Violation> {
        let (options, voter_count) = (&self.options, cluster.config.voter_count);
        for node in 0..voter_count {
            let (start_draw, length_draw) = (self.random.random::<f64>(), 1.0 - self.random.random::<f64>());
            if !can_pause(node)
                || !(options.pausing_nodes.is_empty() || options.pausing_nodes.contains(&node))
            {
                continue;
            }
            if self.pause_ends_ms.get(&node).is_some_and(|end_ms| time_ms >= *end_ms) {
                self.pause_ends_ms.remove(&node);
                cluster.resume_node(node)?;
            }
            if start_draw < options.pauses_per_minute / MINUTE_MS {
                let pause_ms = options.min_pause_ms * length_draw.powf(-1.0 / options.pause_exponent);
                self.pause_ends_ms.entry(node).or_insert(time_ms + pause_ms.min(MAX_PAUSE_MS).round() as u64);
                cluster.pause_node(node);
            }
        }
        let stalls_per_ms = options.link_stalls_per_minute * voter_count.pow(2) as f64 / MINUTE_MS;
        if self.random.random::<f64>() < stalls_per_ms {
            let link = (self.random.random_range(0..voter_count), self.random.random_range(0..voter_count));
            let rule = cluster
                .add_rule(RuleAction::Hold, move |envelope| (envelope.sender, envelope.recipient) == link);
            self.link_stalls.insert(time_ms + LINK_STALL_MS, rule);
        }
        self.link_stalls.remove(&time_ms).into_iter().for_each(|rule| cluster.remove_rule(rule));
        Ok(())
    }
}
