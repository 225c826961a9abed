//! Runs one strategy under load, and compares the honest banks' results with a fault-free run.

use std::fmt;

use meridel_adversary::strategy::{MAX_P99_RATIO, MIN_COMMITTED_SHARE, Strategy, build_strategy_interceptor};
use meridel_types::{BankId, Item, MotionAction, api::NodeStatus};

use crate::{Cluster, LoadOptions, LoadReport, NodeIndex, SECOND_US, Violation, violation::catch_panic};

/// The results of the honest banks. Each ratio is a multiple of the fault-free run's figure.
#[derive(Clone, Debug, PartialEq)]
pub struct Impact {
    /// The share of their batches that committed while the load lasted.
    pub committed_share: f64,
    /// The ratio in the median second, which shows lasting damage and no single pause.
    pub steady_p99_ratio: f64,
    pub p99_ratio: f64,
    pub worst_bank_p99_ratio: f64,
    /// The ratio for all nodes together. The time that the simulation takes follows it.
    pub processor_ratio: f64,
    pub p99_us: u64,
    pub view_change_count: u64,
    /// A proof against a faulty voter has met the floor of 3f + 1 voters.
    pub is_halted: bool,
}

impl Impact {
    /// Returns the fitness of the strategy. A halt is specified behavior, so it has none.
    pub fn compute_damage(&self) -> f64 {
        let latency =
            self.steady_p99_ratio.ln() + self.p99_ratio.ln() / 2.0 + self.worst_bank_p99_ratio.ln() / 4.0;
        if self.is_halted { 0.0 } else { latency + 5.0 * (1.0 - self.committed_share) }
    }

    pub fn is_tolerated(&self) -> bool {
        self.committed_share >= MIN_COMMITTED_SHARE && self.p99_ratio <= MAX_P99_RATIO
    }
}

impl fmt::Display for Impact {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { steady_p99_ratio, p99_ratio, worst_bank_p99_ratio, view_change_count, .. } = self;
        write!(
            formatter,
            "{:.0}% committed, p99 x{p99_ratio:.1} ({} ms), median second x{steady_p99_ratio:.1}, \
             worst bank x{worst_bank_p99_ratio:.1}, {view_change_count} view changes{}",
            100.0 * self.committed_share,
            self.p99_us / 1000,
            if self.is_halted { ", halted" } else { "" }
        )
    }
}

/// A load, with its fault-free results.
pub struct Evaluator {
    options: LoadOptions,
    pub baseline: LoadReport,
}

impl Evaluator {
    pub fn new(options: LoadOptions) -> Result<Self, Violation> {
        Ok(Self { baseline: crate::run_load(&options)?, options })
    }

    /// The strategy starts with the load. Only honest banks send that load, at its full rate.
    pub fn run_strategy(&self, strategy: &Strategy) -> Result<(Impact, LoadReport), Violation> {
        catch_panic(|| {
            let mut cluster = self.options.build_cluster();
            cluster.start_and_warm_up()?;
            cluster.set_strategy(strategy)?;
            let report = cluster.run_load(&self.options, |_, _| Ok(()))?;
            Ok((self.compare_report(&report, cluster.checker.model.is_halted()), report))
        })?
    }

    fn compare_report(&self, report: &LoadReport, is_halted: bool) -> Impact {
        let compute_ratio =
            |measure: fn(&LoadReport) -> f64| measure(report) / measure(&self.baseline).max(f64::EPSILON);
        Impact {
            committed_share: compute_ratio(|report| {
                report.count_committed_under_load() as f64 / report.total.submitted_count.max(1) as f64
            }),
            steady_p99_ratio: compute_ratio(|report| {
                let seconds = report.seconds.iter().take(report.duration_s as usize);
                let mut p99s_us = Vec::from_iter(seconds.map(|second| second.submitted.latencies.p99_us));
                p99s_us.sort_unstable();
                p99s_us[p99s_us.len() / 2].max(1) as f64
            }),
            p99_ratio: compute_ratio(|report| report.total.latencies.p99_us.max(1) as f64),
            worst_bank_p99_ratio: compute_ratio(|report| {
                report.find_worst_bank().map_or(0, |(_, bank)| bank.latencies.p99_us).max(1) as f64
            }),
            processor_ratio: compute_ratio(|report| {
                report.nodes.iter().map(|node| node.usage.processor_ns).sum::<u64>().max(1) as f64
            }),
            p99_us: report.total.latencies.p99_us,
            view_change_count: report.view_change_count,
            is_halted,
        }
    }
}

impl Cluster {
    /// Excludes the members that the placement asks for, and makes the coalition follow `strategy`.
    /// The cluster must be running without faults.
    pub fn set_strategy(&mut self, strategy: &Strategy) -> Result<Vec<NodeIndex>, Violation> {
        let excluded = strategy.placement.select_excluded(&self.genesis);
        for &bank in &excluded {
            let motion = self.build_motion(MotionAction::Exclude { bank });
            self.submit_item(0, Item::Motion(motion));
        }
        if !excluded.is_empty() {
            self.wait_for_responses()?;
            self.run_for(SECOND_US)?;
        }
        let NodeStatus { epoch, view, leader, .. } = self.find_status(0).expect("node 0 is running");
        let coalition = strategy.placement.select_coalition(&self.genesis, epoch, view, leader);
        let find_node = |bank: BankId| self.checker.find_bank_index(bank);
        let nodes = Vec::from_iter(coalition.list_members().into_iter().filter_map(find_node));
        for &node in &nodes {
            let secrets = self.get_secrets(node, 0);
            let interceptor =
                build_strategy_interceptor(strategy, &coalition, &self.genesis, &secrets, node as u64);
            self.set_interceptor(node, interceptor);
        }
        Ok(nodes)
    }
}
