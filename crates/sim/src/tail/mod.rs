//! Injects one fault under open-loop load, and measures the waits that it causes. See docs/simulation.md.

mod fault;
mod noise;
mod report;
mod timeline;

use meridel_adversary::strategy::Strategy;
use meridel_replica::Settings;
use meridel_types::api::Response;
use rand::{RngExt, SeedableRng, distr::weighted::WeightedIndex, seq::SliceRandom};

use crate::{Cluster, LoadOptions, MILLISECOND_US, NodeIndex, OperationId, Random, SECOND_US, Violation};
use fault::FaultInjector;
pub use fault::TailFault;
use noise::Noise;
pub use noise::NoiseOptions;
pub use report::TailReport;
pub(crate) use timeline::Timeline;

/// The lab's delays before it repeats a refused batch. The last one applies to all later refusals.
const RETRY_DELAYS_US: [u64; 4] = [100_000, 200_000, 400_000, 800_000];
/// The fault starts at a random offset up to this, so that seeds meet different phases of the timers.
const MAX_FAULT_OFFSET_MS: u64 = 100;

#[derive(Clone, Debug)]
pub struct TailOptions {
    /// `duration_s` is the time after the fault.
    pub load: LoadOptions,
    pub fault: TailFault,
    /// Required by [`TailFault::Strategy`].
    pub strategy: Option<Strategy>,
    /// The seconds of load before the fault.
    pub warmup_s: u64,
    /// The length of [`TailFault::Partition`] and [`TailFault::RestartSite`].
    pub outage_ms: u64,
    /// The one-way delay between sites.
    pub delay_ms: u64,
    pub max_sync_us: u64,
    /// The batches in proposed, uncommitted blocks at each wave of a storm.
    pub in_flight_count: u64,
    pub settings: Settings,
    pub noise: NoiseOptions,
}

impl TailOptions {
    /// Returns the peak load on five sites without a limit on links, for one second before and one after `fault`.
    pub fn new(fault: TailFault) -> Self {
        Self {
            load: LoadOptions { link_mbit_s: None, duration_s: 1, ..LoadOptions::default() },
            fault,
            strategy: None,
            warmup_s: 1,
            outage_ms: 4_000,
            delay_ms: 15,
            max_sync_us: 5_000,
            in_flight_count: 300,
            settings: Settings::default(),
            noise: NoiseOptions::default(),
        }
    }

    fn build_cluster(&self) -> Cluster {
        let mut config = self.load.build_config();
        (config.max_latency_us, config.max_sync_latency_us) =
            (self.delay_ms * MILLISECOND_US, self.max_sync_us);
        config.spare_count = usize::from(self.fault == TailFault::Epoch);
        config.settings = Settings {
            vote_routing: self.settings.vote_routing.or(self.load.vote_routing),
            ..self.settings.clone()
        };
        if self.fault == TailFault::Handover {
            config.settings.leader_term_ms = 1000 * self.warmup_s + 2 * MAX_FAULT_OFFSET_MS;
        }
        self.load.build_cluster_from(config)
    }
}

/// One batch, with all its attempts.
struct Submission {
    node: NodeIndex,
    start_us: u64,
    /// The newest attempt, and its start.
    operation: OperationId,
    attempt_us: u64,
    refusal_count: usize,
    retry_us: Option<u64>,
    end_us: Option<u64>,
}

impl Submission {
    fn new(node: NodeIndex, operation: OperationId, start_us: u64) -> Self {
        Self {
            node,
            start_us,
            operation,
            attempt_us: start_us,
            refusal_count: 0,
            retry_us: None,
            end_us: None,
        }
    }

    /// Records the receipt, or repeats the batch after a refusal.
    fn poll_response(&mut self, cluster: &mut Cluster) {
        match (cluster.find_response(self.operation), self.retry_us) {
            (Some(Response::Error(_)), None) => {
                let delay_us = RETRY_DELAYS_US[self.refusal_count.min(RETRY_DELAYS_US.len() - 1)];
                self.retry_us = Some(cluster.now_us + delay_us);
                self.refusal_count += 1;
            }
            (Some(Response::Error(_)), Some(retry_us)) if cluster.now_us >= retry_us => {
                self.operation = cluster.repeat_request(self.operation);
                (self.attempt_us, self.retry_us) = (cluster.now_us, None);
            }
            (None | Some(Response::Error(_)), _) => {}
            (Some(_), _) => self.end_us = Some(self.attempt_us + cluster.get_wait_us(self.operation)),
        }
    }
}

/// Runs the load and the fault of `options` on a new cluster.
pub fn run_tail(options: &TailOptions) -> Result<TailReport, Violation> {
    let (load, mut cluster) = (&options.load, options.build_cluster());
    cluster.start_and_warm_up()?;
    load.dead_nodes.iter().for_each(|&node| cluster.crash_node(node));
    cluster.timeline = Some(Timeline::default());
    // Separate generators keep the arrivals and the noise equal for all versions of the replica.
    let (start_us, mut random) = (cluster.now_us, Random::seed_from_u64(!load.seed));
    let fault_ms = 1000 * options.warmup_s + random.random_range(0..MAX_FAULT_OFFSET_MS);
    let mut senders = Vec::from_iter((0..load.voter_count).filter(|&node| cluster.is_running(node)));
    senders.shuffle(&mut random);
    let weights = WeightedIndex::new((1..=senders.len()).map(|rank| (rank as f64).powf(-load.skew)))
        .expect("a node is running, and skew is finite");
    let mut noise = Noise::new(options.noise.clone(), random.random());
    let mut injector = FaultInjector::new(options, random.random());
    let (mut submissions, mut open_indexes) = (Vec::<Submission>::new(), Vec::new());
    let (mut arrival_us, end_ms) = (start_us as f64, fault_ms + 1000 * load.duration_s);
    for time_ms in 0..end_ms + 1000 * load.drain_s {
        if time_ms >= end_ms && open_indexes.is_empty() {
            break;
        }
        if let Some(elapsed_ms) = time_ms.checked_sub(fault_ms) {
            injector.advance(&mut cluster, elapsed_ms)?;
        }
        noise.advance(&mut cluster, time_ms, |node| injector.is_reachable(node))?;
        let step_end_us = cluster.now_us + MILLISECOND_US;
        while time_ms < end_ms && load.batches_per_s > 0 && (arrival_us as u64) < step_end_us {
            cluster.run_for((arrival_us as u64).saturating_sub(cluster.now_us))?;
            let node = senders[random.sample(&weights)];
            if injector.is_reachable(node) {
                open_indexes.push(submissions.len());
                let operation = cluster.submit_transfers(node, load.transfer_count, load.has_long_references);
                submissions.push(Submission::new(node, operation, cluster.now_us));
            }
            arrival_us -= (1.0 - random.random::<f64>()).ln() / load.batches_per_s as f64 * SECOND_US as f64;
        }
        cluster.run_for(step_end_us - cluster.now_us)?;
        open_indexes.retain(|&index| {
            let submission = &mut submissions[index];
            submission.poll_response(&mut cluster);
            submission.end_us.is_none() && injector.is_reachable(submission.node)
        });
    }
    cluster.check_statuses()?;
    submissions.retain(|submission| {
        injector.is_reachable(submission.node) && !options.noise.pausing_nodes.contains(&submission.node)
    });
    Ok(TailReport::new(&cluster, &injector, &submissions, start_us + fault_ms * MILLISECOND_US))
}
