//! Open-loop load on a cluster with production settings and limited machines, and its measurements.

mod report;

use std::num::NonZero;

use meridel_replica::{Settings, VoteRouting};
use meridel_types::{
    Accusation, Batch, MAX_REFERENCE_BYTES, Transfer, Uetr, api::Request, compute_default_fault_bound,
    select_default_scheme, testing::get_euro,
};
use rand::{RngExt, distr::weighted::WeightedIndex};

use crate::{
    Capacity, Cluster, ClusterConfig, MILLISECOND_US, NodeIndex, OperationId, PacketCost, Retry, SECOND_US,
    Violation, get_bank,
};
pub use report::{BankReport, Latencies, LoadReport, NodeReport, SecondReport};

/// The idle time before the load, in which nodes connect and measure round trips.
const WARMUP_US: u64 = 2 * SECOND_US;
const SHARING_INTERVAL_US: u64 = 50 * MILLISECOND_US;
const INITIAL_BALANCE: i64 = 1_000_000_000_000;

#[derive(Clone, Debug)]
pub struct LoadOptions {
    pub voter_count: usize,
    pub vote_routing: Option<VoteRouting>,
    /// Node `i` is at site `i % site_count`. Sites are 15 ms apart, and their nodes 0.5 ms.
    pub site_count: usize,
    /// Each node's uplink and downlink.
    pub link_mbit_s: Option<u64>,
    pub slow_nodes: Vec<NodeIndex>,
    pub slow_link_mbit_s: u64,
    /// See [`Capacity::processor_cost_percent`].
    pub processor_cost_percent: u64,
    pub packet_cost: Option<PacketCost>,
    /// See [`Settings::min_execution_job_bytes`].
    pub min_execution_job_bytes: Option<u64>,
    /// The nodes that crash when the load starts.
    pub dead_nodes: Vec<NodeIndex>,
    /// A proof excludes one voter in each interval, from the last index down.
    pub exclusion_interval_s: Option<NonZero<u64>>,
    /// The mean of Poisson arrivals, over all banks whose node is correct and running.
    pub batches_per_s: u64,
    /// Ten transfers make a batch of about 550 bytes.
    pub transfer_count: usize,
    /// Gives every transfer the longest reference and no UETR, so that few batches make the bytes of a high rate.
    pub has_long_references: bool,
    /// The `i`-th such bank, from 1, sends in proportion to `i ^ -skew`.
    pub skew: f64,
    pub duration_s: u64,
    /// The run ends this long after the load, or in the first second after it with no unanswered batch.
    pub drain_s: u64,
    pub seed: u64,
}

impl Default for LoadOptions {
    /// Returns the peak load of 31 banks on five sites, with 100 Mbit/s for each node.
    fn default() -> Self {
        Self {
            voter_count: 31,
            vote_routing: None,
            exclusion_interval_s: None,
            site_count: 5,
            link_mbit_s: Some(100),
            slow_nodes: Vec::new(),
            slow_link_mbit_s: 20,
            processor_cost_percent: 100,
            packet_cost: None,
            min_execution_job_bytes: None,
            dead_nodes: Vec::new(),
            batches_per_s: 2_000,
            transfer_count: 10,
            has_long_references: false,
            skew: 1.0,
            duration_s: 10,
            drain_s: 10,
            seed: 0,
        }
    }
}

impl LoadOptions {
    pub fn build_config(&self) -> ClusterConfig {
        ClusterConfig {
            signature_scheme: select_default_scheme(self.voter_count),
            settings: Settings {
                min_execution_job_bytes: self.min_execution_job_bytes,
                vote_routing: self.vote_routing,
                ..Settings::default()
            },
            spare_count: 0,
            initial_balance: INITIAL_BALANCE,
            packet_cost: self.packet_cost,
            site_count: Some(self.site_count),
            max_latency_us: 15 * MILLISECOND_US,
            max_sync_latency_us: 5 * MILLISECOND_US,
            // A simulated disk keeps its log in memory.
            checkpoint_record_count: if self.has_long_references { 50 } else { 2_000 },
            is_encoding_checked: false,
            ..ClusterConfig::new(self.voter_count, compute_default_fault_bound(self.voter_count))
        }
    }

    /// Returns a cluster that has not started, so that the caller can make nodes faulty.
    pub fn build_cluster(&self) -> Cluster {
        self.build_cluster_from(self.build_config())
    }

    /// `config` is a changed result of [`Self::build_config`].
    pub fn build_cluster_from(&self, config: ClusterConfig) -> Cluster {
        let mut cluster = Cluster::new(config, self.seed);
        for node in 0..cluster.nodes.len() {
            let link_mbit_s =
                if self.slow_nodes.contains(&node) { Some(self.slow_link_mbit_s) } else { self.link_mbit_s };
            let processor_cost_percent = self.processor_cost_percent;
            cluster.set_capacity(node, Capacity { processor_cost_percent, ..Capacity::new(link_mbit_s) });
        }
        cluster
    }
}

/// Runs the load of `options` on a new cluster without faulty voters.
pub fn run_load(options: &LoadOptions) -> Result<LoadReport, Violation> {
    options.build_cluster().run_load(options, |_, _| Ok(()))
}

impl Cluster {
    pub fn start_and_warm_up(&mut self) -> Result<(), Violation> {
        self.start()?;
        self.run_for(WARMUP_US)
    }

    /// Starts the nodes unless they have run, and runs the load. It calls `before_second` with the index of
    /// each second. Each bank submits each batch once, at its own node.
    pub fn run_load(
        &mut self,
        options: &LoadOptions,
        mut before_second: impl FnMut(&mut Self, u64) -> Result<(), Violation>,
    ) -> Result<LoadReport, Violation> {
        if self.now_us == self.config.uptime_us {
            self.start_and_warm_up()?;
        }
        options.dead_nodes.iter().for_each(|&node| self.crash_node(node));
        let is_sender = |&node: &NodeIndex| self.is_running(node) && !self.is_faulty(node);
        let senders: Vec<_> = (0..self.config.voter_count).filter(is_sender).collect();
        let weights = WeightedIndex::new((1..=senders.len()).map(|rank| (rank as f64).powf(-options.skew)))
            .expect("a correct node is running, and skew is finite");
        let mut recorder = report::Recorder::new(self, &senders);
        let mut arrival_us = self.now_us as f64;
        let (mut shared_counts, mut next_sharing_us) = (vec![0; self.nodes.len()], 0);
        for second in 0..options.duration_s + options.drain_s {
            if second >= options.duration_s && !recorder.has_unanswered_batch(self) {
                break;
            }
            before_second(self, second)?;
            if let Some(interval_s) = options.exclusion_interval_s.filter(|_| second < options.duration_s)
                && (second + 1) % interval_s == 0
                && let Some(offender) = (0..self.config.voter_count).nth_back((second / interval_s) as usize)
            {
                let accusation = Accusation::from(&self.build_proof(offender));
                self.send_request(senders[0], Request::RaiseFlag(Box::new(accusation)), Retry::Never);
            }
            let end_us = self.now_us + SECOND_US;
            while second < options.duration_s && options.batches_per_s > 0 && (arrival_us as u64) < end_us {
                self.run_for((arrival_us as u64).saturating_sub(self.now_us))?;
                let sender = senders[self.random.sample(&weights)];
                let id = self.submit_transfers(sender, options.transfer_count, options.has_long_references);
                recorder.add_batch(sender, id);
                if self.now_us >= next_sharing_us {
                    next_sharing_us = self.now_us + SHARING_INTERVAL_US;
                    self.share_entries(&mut shared_counts);
                }
                let gap_s = -(1.0 - self.random.random::<f64>()).ln() / options.batches_per_s as f64;
                arrival_us += gap_s * SECOND_US as f64;
            }
            self.run_for(end_us - self.now_us)?;
            recorder.finish_second(self, second < options.duration_s);
        }
        self.check_statuses()?;
        Ok(recorder.build_report(self))
    }

    /// Replaces each node's copy of an entry by the checker's equal one, or the load would take n times the memory.
    /// `shared_counts` has the number of each node's entries that earlier calls have visited.
    fn share_entries(&mut self, shared_counts: &mut [usize]) {
        for (node, shared_count) in std::iter::zip(&self.nodes, shared_counts) {
            let entries = &mut node.store.0.borrow_mut().disk.entries;
            for (stored, entry) in std::iter::zip(entries, self.checker.get_entries()).skip(*shared_count) {
                if let Some(stored) = stored.as_mut().filter(|stored| stored.entry == *entry) {
                    stored.entry = entry.clone();
                }
                *shared_count += 1;
            }
        }
    }

    /// Submits a batch of the bank of `node`, with a reference and a fresh UETR in each transfer.
    pub fn submit_load_batch(&mut self, node: NodeIndex, transfer_count: usize) -> OperationId {
        self.submit_transfers(node, transfer_count, false)
    }

    pub(crate) fn submit_transfers(
        &mut self,
        node: NodeIndex,
        transfer_count: usize,
        has_long_references: bool,
    ) -> OperationId {
        let batch_id = format!("load{}", self.clients.get_operation_count());
        let voter_count = self.config.voter_count;
        let build_transfer = |index| Transfer {
            creditor: get_bank((node + self.random.random_range(1..voter_count)) % voter_count),
            currency: get_euro(),
            amount: 1,
            reference: match has_long_references {
                true => Some("r".repeat(MAX_REFERENCE_BYTES)),
                false => (index % 4 == 0).then(|| "invoice 1".into()),
            },
            uetr: (!has_long_references).then(|| Uetr(self.random.random())),
        };
        let batch = Batch {
            transfers: (0..transfer_count).map(build_transfer).collect(),
            ..self.build_batch(node, &batch_id, 1)
        };
        self.send_request(node, Request::Submit(self.sign_batch(batch)), Retry::Never)
    }
}
